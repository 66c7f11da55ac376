# One ledger, and repair that never ends

## The problem

At `02005d91` the README listed 28 ways to lose data or answer wrongly, after two rounds of patches. An emptied node that
started 3 s before its network became ready without its supplied blocks, and the next wipe lost them. The causes were in the
design: storage was keyed by slot, refill ran once and ended on timeouts, silence counted as evidence, and the emptied node decided
whether the next disk could go.

## What we built

The ledger has one entry for each root. Every change to a root ends in one function, which works out again what must be saved, what can be
served and what must be fetched. A header that was missed, a transfer that was evicted, a bad sector and a deleted directory all
look the same to it: something is owed and not held.

## Comparing lists

| option | idle cost | after a wipe | why not |
|---|---|---|---|
| a log of changes, with a cursor for each peer | every header from every peer that is asked | the whole list from each | a stranger sends its whole list every time |
| a digest for each fixed range of slots | grows with the retention | the differing ranges | at 20,000 slots, either the question or a range is large |
| **ranges that are short at both ends of the asker's list** | 8 or 9 digests of 8 bytes at 100 blocks, about 16 at 20,000 | the differing ranges | |

Honest lists differ at their ends, where blocks arrive and expire. The asker cuts the ranges again after each answer, so the same rule finds a
difference in the middle. The costs in the table are calculated; only the last option was built.

A matching digest hides who else holds a block. So a node leaves out of its own digests the blocks whose fetch has failed, and
reads all lists again when a lister has used up its budget.

## Copies of expired slots

A fast chain outruns its slots, and its blocks are then owed only by time. If a copy were listed for a whole retention, nodes would renew
each other for ever. If it were not listed at all, a roll would leave fewer than a third listing the block, and a second roll would lose it. So a
list gives the time that is left, and the copy is listed for that long. It is still *kept* for a whole retention, so no peer's word shortens anything.
In a test of 48 wipes among four nodes, one every 30 s, the block survives its ten minutes and the disks then empty.

## Records of pins

Only the owner ever checks a record, so it has a 16-byte MAC and not a 64-byte signature. The keeper knows the sender from the link.

A chain that supplies each block before it votes would send 32 records in each slot. At 100 ms slots we calculated 28 kB/s, and a proposer has
21 kB/s for all control. Such a block is in every list anyway, so its record goes to four keepers.

## What we got wrong

- **We first sought each lost pin as a client's get is sought.** That takes roots × validators questions. Among 130 real processes, readiness gave
  up on 17 of 65 pins after an outage, and on 9 of 65 after a deleted directory. One question now names 128 roots, and readiness waits until each
  validator has answered or has been dialled in vain for 15 s. Both cases then had all 65.
- **A keeper was ready before it had its owners' records again.** With two validators, a quick second wipe could lose them. An owner now ends its list only when the keeper has caught up.
- **A node was ready at the verdict, 4 ms before the sync.** The simulator's check of ready nodes found it.
- **A liar's false drain took every place for fetches,** and kept an emptied node among ten unready for over 130 s (simulated). Honest nodes also sent
  records of those roots to 32 keepers each, which delayed a live block to 7 s. An offered block now comes last, has one place until its
  peer has delivered, and has no record until it is saved.
- **Every start waited for every missed block.** A node that had missed 144 MB on a 30 Mbps link was unready for over 40 s. We made a used disk stop waiting after 10 s
  for newer blocks that two thirds of the stake have whole. But a restored disk looks the same, and one was ready without ten blocks.
  Peers now say in which slot they last saw the key. Only a disk that is as recent stops waiting, after 15 s, and only for later blocks. Above 128 validators, every start waits for all.
- **A jump's age was read from the first block after it,** and that block could be deleted before it was old enough. With frequent restarts, the files
  before the jump then stayed for ever. A start now keeps that one claim too.

## What it costs

A pin's other holder is not recorded anywhere. A node that has lost a pin which no link holds dials validators until it finds one: all of them, if nobody has it.
A node that has lost no such pin dials only its keepers and its sample.

## A supply waits for its record

Four real nodes, two of them supplied with the same 200 blocks. One was stopped and emptied at once, and in one run of five it came back ready without 37.
Each record left in a message of its own, and a link allows 24 messages in a tick. From the 49th supply of a tick on, the call returned while its record waited for the next tick.

| option | covers | costs |
|---|---|---|
| send the records on SIGTERM | a planned stop | nothing |
| not ready while a record is unsent | an operator who looks before the first wipe | readiness flaps with every supply |
| **answer once most keepers have the record** | a failed disk too | a round trip; calls that follow each other make about 100 a second |

We took the first and the third, and the second only at the end of a round, for pins from an outage. A block of a live slot does not wait, since a vote may follow the call and every validator has the block.
The reader has the matching rule: it keeps its short patience only once it has read half of the keepers. Before, one empty list was enough.
We first wrote to a third and read two thirds. But with 30% liars, over a third of 32 keepers lie in one draw of three, and the reader would then wait 20 s.

Among 132 nodes that were starved of CPU, one emptied node had also called five pins unobtainable while their holder was up. No log was kept, so we read the code for every way to that state, and
reproduced three in the unit network:

- A linked validator that had not answered Locate for 15 s counted as gone.
- A holder that had named the pin was given 12 s to offer it, and not a slow holder's 60 s.
- The time in which a lister had no link counted against the 12 s for an offer. So the node gave up in the very tick in which the link came back.

A fourth showed in the simulator, among 150 validators with 45 liars. The holder named a pin after 1.2 s, and the live path first asked it 44 s later. Repair's questions went first to the lookups
with the fewest waves, and false offers kept making new ones. A lookup now goes first while a peer that has named its root has not been asked.

The scenario `liars-150` had never been seen to end, and we suspected a loop. Its profile is flat, and over a third is signatures: each liar sends seven messages to every link four times a second.
It ended after 66 minutes of a busy machine, in the dev profile. That was before the fourth mend: nothing was lost, but a replacement waited 36 s for its pins, against a bound of 30.
`aimed-liars-150` has them lie only to the nodes that are replaced.

An audit then lost a supply in two more ways. A cut of under 2 s begins no round, so the node stayed ready with an unrecorded pin. And a node's own live block may never have left it.
A node with no live keeper is now unready until its supplies are recorded, and the supply of its own live block waits for one keeper.
