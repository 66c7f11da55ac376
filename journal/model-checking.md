# Model checking custody and signing

## The problem

Custody and signing were new, and their tests followed the cases that their authors had thought of. Random histories reach a
narrow window, such as an outage after the ninth message of a repair, only by luck.

## What we built

[Stateright](https://www.stateright.rs) clones the real `Custody` and `Signer` machines, and tries every sequence of a few actions after a fixed
prologue. States are hashed by their `Debug` text. An observer notes each promise as it is made, and judges every node in every state.

**Custody** has four validators, one block that is published and one that is supplied. The chain tells the slots, tells them with
`retained_slots`, or goes by the clock. One validator lies: it denies everything, or claims everything, and it confirms any drain.
Each sequence ends with a calm spell, the last moment of each term, and up to four more retentions. These must hold:

- A confirmed block stays on its disk for its term.
- A node is safe to wipe only once an honest node has taken over each block. That node then owes the term.
- A ready node has what it had confirmed, if an honest holder and a keeper of the record have been up since its start.
- No node calls a retained block *expired*, or a block that it owes *missing*.
- In the end every node is ready, a drain has ended, and the disks are empty.

**Signing** has two hosts with one key, two honest witnesses and a liar. Only one honest witness gets each header. A host must not be able to sign a slot
that this witness has seen, if the witness was up when it asked. Two hosts that know of each other must never both be able to sign, and the spare must take over.

## The searches

No search finds a breach. The tests run the left column, in 83 s of one core of a busy machine. `SWELL_MODEL_DEPTH` adds actions.

| search | actions: distinct states | deeper |
|---|--:|--:|
| crashes, wipes and rollbacks | 3: 8,591 | 4: 65,711 † |
| an outage after any of 24 messages of a repair | 3: 845 | 4: 3,129 † |
| round trips of a repair or a drain with each peer, in any order | 5: 1,749 | |
| disks that are emptied, full or stalled under running nodes | 3: 1,294 | 4: 6,164 |
| drains | 3: 4,405 | 4: 24,457 † |
| a drain to a node that is behind | 3: 1,300 | 4: 4,738 † |
| false slots and replays | 3: 8,804 | 4: 64,091 |
| answers around the end of a term | 3: 6,868 | 4: 44,466 † |
| signing: snapshots, crashes and replays | 3 or 4: 6,124 | 5 or 6: 153,409 † |
| signing: a spare that stands by | 3: 1,630 | 5: 33,294 |
| signing: twins that start in any order | 3: 4,150 | 5: 44,702 †, the first prologue of three |

† Run before the last two fixes below, and before a pause began a round.

The searches are bounded. Messages arrive in order and at once, unless an action delays them, passes one link's or cuts a link, so not every interleaving is tried.
The live path, the store and the transport are stand-ins. Sets never change, nobody is behind NAT, and no set is large enough to be sampled.
A node whose false slot has stood for a retention is excused, as it is in the guarantees. The observer first lacked that excuse for answers, and the deeper search showed it.

## What it found

Reading the code suggested the first two, and the search confirmed them.

| sequence | breach | fix |
|---|---|---|
| A node is emptied, hears its peers' slots, and is cut off before their lists | It stopped waiting, and was ready without its blocks | The wait begins again while there is no live link |
| A node that is behind has an old pin of the bytes that a drain offers | It confirmed the later slot, and deleted the block 60 slots early | Only a claim with that slot, or one made since the offer, confirms |
| Every copy of a block is lost during a drain | The drain waited for a block that it no longer had | It waits only for chunks that it has or awaits |
| A pin is lost before it has its slot | Its record came back with no slot in every round, so keepers never emptied | The record is sent when the slot is given |
| The spare's lease runs out, and then the active twin is cut off | Both could sign for half a second | The active twin's lease is 1.25 s, which is less than the 1.5 s after which its link is given away |

Reading alone found that a witness which was killed within 30 s of a header forgot it, though custody had the header on disk.

## Planted bugs

[This patch](../bench/experiments/planted-bugs/custody-and-signing.patch) adds 25 bugs, of which `PLANT=NAME` turns on one. The searches that the tests run find all of them. At first six survived:

| survivor | what the model lacked |
|---|---|
| `pins-unawaited` | It looked only between ticks, and a fetch took less than one |
| `records-sent-once` | A roll of both keepers took more than three actions |
| `first-answer` | The liar answered last |
| `majority-of-witnesses` | No slot was in the middle of a span |
| `pause-ignored`, `never-yields` | No prologue had a paused host, or gave each host some of the links |

## The size of custody

We wanted 8,000 lines without tests, and have about 9,000, or 7,150 without comments and blank lines. One context for all parts, one quorum, one budget
for requests and one type for a drain took out about 350, and fixes added about 200. What still repeats is the shape of lists of constants. By our estimate, having keepers
pull records and simplifying the locator and the jobs would save 400 more, and change the wire. Going further would cost relays past NAT, followers or large sets.
Recorded supplies, the indexes of [a large ledger](a-ledger-of-many-blocks.md) and the shares of the disk have since added about 500.
