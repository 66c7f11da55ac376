# What a minority knows

Two wrong results remained after 456 random histories. In both, some validators knew better than the majority, and had said so.

## A certificate by an old set

Validators with 9/14 of the stake had not been given the next set, and one of them made a certificate that the chain refused.
We had filed that under "a later set that nobody mentions". The record shows otherwise: the other 5/14 had been given the set a second earlier, and a node tells its links at once.
A node only stopped certifying when it was *outvoted*, which takes more stake than agrees with it. But over a third already includes an honest validator.

Now over a third is enough to stop certificates in the slots of the unknown set, and to stop *expired* that rests on the old set's denials. Readiness and signing still go by the majority, so a
mistaken set at two of five validators does not stop blocks.

A third or less cannot count. Liars could send the same messages, and would then stop every certificate. Above 128 validators a node whose contacts mostly agree with it asks one stranger a second, so it can take minutes to hear a third.

## The slot of a pin

With told slots, a pin took its slot from a quorum's poll, and one linked validator could add up to a retention. That lost blocks in two cases, both with the whole quorum lagging.

| case | before | now |
|---|---|---|
| one validator leads by 150, with 100 retained | the pin went before the chain had come to that slot | it has no slot until the chain comes near. That is on the disk, so it outlasts a restart |
| the leader was down or cut off for over 5 s | it was never heard | its first answer has the poll repeated, if it is ahead, or if this node's slots have come in a burst since |

The leader may lie, or have been told a false slot. So its word ends when half a retention of heights have had new blocks, which a replay does not publish, and after ten retentions in any case.

We did not simply give the pin the claimed slot. `/custody` and the keepers' records would then promise it, and one liar would make a chain that supplies before each vote keep eleven retentions.

### What cannot be told apart

In each row a node gets the same calls and messages at the same times. Keeping the block in the first case means keeping it in the second.

| the chain is further on, and | looks like | keeping the block would mean |
|---|---|---|
| no validator was told, and then all are told many slots at once | a chain that skips or outruns its slots just after the supply | no told slot ever counts, since the next may be late too |
| the validators that were told stay silent | 30% offline | no pin expires while a validator is down |
| the others publish new blocks in their old slots | one validator with a false slot | one liar decides how much disk everybody needs |
| one validator leads by over ten retentions | a liar on an idle chain | the same; any finite bound has such a case |

In all four the block still stays for a retention of running time. So it is early only if the chain is also slower than its slot duration.

One more case is a limit of the messages. A poll gives a validator's highest slot, and not when it got there. A leader that returns only after the others have caught up at the usual pace, or after the pin's slots are over, therefore changes nothing.

### Why a node with no quorum keeps its pins

A node that is cut off, or has left, may be replaying: its chain tells it the same slots in both cases, and no peer says which it is. Any rule that empties its disk loses a confirmed block
in the replay of a halted chain. We chose the block. The room for supplies bounds the disk.

## Histories afterwards

The release build of `cc0907cd` played 300 fresh strict histories (seeds from 9820000 and 9830000), with rolls, backups, replays, NAT, copies, twins, swaps, drains and streams. 237 were clean.

| histories | failure | cause |
|---|---|---|
| 50 | only timed checks | the whole machine stood still for 25 to 54 s, five times. Every record shows a gap, and an idle timer saw the last two |
| 7 | old blocks are not deleted | a node outside the set hears no quorum |
| 9820056 | **a key signs twice** | a set's only validator had a twin, and no peer through which to find it |
| 9830011 | ***expired*, and 0.1 s later the block** | the bytes were published again while both other validators were down, and those two are a quorum |
| 9830038 | **an older header of a root, after a newer one** | the node was given sets up to 28 s late, and by its own set the newer header was out of turn. [Only a third could dissent](leavers-late-sets-and-lone-twins.md) |
| 9830061 | **a fetched block leaves `/custody` at least 7 heights early**; its chunks were still served | no validator had been told the height, which is the first row of the table above |
| 9820074 | a follower's drain does not end | its pin got a slot some heights after the supply, and the chain halted before that expired |
| 9830022 | a supply is refused | rightly: 109 had been accepted or were under way, and the checker counts only those that have returned |

The checker also excused 53 reads of pins whose height no reachable validator had been told. Eight histories with several proposers were clean.
Three soaks of eight validators (1,407 blocks of up to 500 kB, 145 faults) lost nothing and gave no wrong answer. In two, seven gets overran their timeouts while the machine stood still.
