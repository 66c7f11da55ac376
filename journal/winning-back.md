# Winning back what the rewrite lost

The new core was slower than a64efa2: at full size by 70 ms when calm, 170 ms in a crash and 360 ms among liars. Reordering cost 130 ms more.
A review explained part of that. This is the rest, and what was done about all of it.

All figures are simulated. They are differences in the p99 of the first block or two, from the slowest proposer, on paired seeds and with 95%
intervals. *Small* scenarios have 250 validators and an eighth of the rates.

## How we found the causes

In a crash and among liars, the fastest receivers were nearly as late as the slowest. So the time was lost before the lanes. We then counted, in the
proposer's `--trace`, where each 100 ms of seeds went: to honest entries, to the others, or on proofs.

| what was wrong | the change | gain, ms | seeds |
|---|---|--:|---|
| Providers were nearly always in the core, so over a third of the uplinks of 1,000 validators were idle | any member may be a provider | 121 ± 165 with liars, 112 ± 229 in a crash | 2 each, 1,000 x 2 MB |
| A chunk waited at its entry for a proof that another entry had only just been given | in a large block, proofs go groups ahead | 22 ± 7 calm, 29 ± 6 in a storm | 8, 200 x 16 MB |
| The proposer found out who had died by seeding them: 108 chunks of 1,421 | it probes its contacts while it encodes | 81 ± 34 in a crash; under 10 either way otherwise | 8, small |
| In a lane with a liar, every entry got its own copy of every proof: 0.17 B in all, against 0.04 | an entry that the monitors vouch for is trusted with proofs | 70 ± 33 with liars; 157 ± 38 with preferring such entries | 8, small |
| Each link learnt of reordering by itself, and an entry's link carries ten packets. The proposer resent 0.09 B that had arrived | every link allows 8 ms | 64 ± 36 with jitter, and 102 ± 17 in the median; -9 ± 10 in a storm | 16 |
| If a provider and its standby both failed, dialling and asking took turns of 150 ms | dial two at once, ask each as it connects, and leave a source that claims and sends nothing | 37 ± 15 with liars, 28 ± 12 in a crash | 24, small |

The last row also gained under attack, over 16 seeds of two blocks: 122 ± 60 ms in `subscribe-and-withhold`, 34 ± 25 in `empty-promises`, and 8 ± 16 in `attack-tenth`.
The first row has too few seeds by itself. It agrees with the review's three, and its test shows the fault directly.

## The review's patches

The review left four trial patches, which had met none of the lab's tests.

| patch | its fate |
|---|---|
| 1, providers beyond the core | kept: the first row above |
| 2, proofs ahead | kept: the second row. It was later [extended to small blocks](the-last-milliseconds.md) |
| 3, ask the monitors | half kept. Preferring the entries that they vouch for is in the fourth row. Asking them [gained nothing](the-first-hop.md#lone-liars) |
| 4, oblivious seeding | [lost](the-first-hop.md#never-listening), and can still be [run](../bench/experiments/oblivious-seeding) |

With the first three, the review could not explain 110 ms among liars and 120 ms in a crash. The third row and the last account for about 110 ms in a crash, and the
trust with proofs and the last row for about as much among liars. The rows were measured one after another and mostly on small scenarios, so they
need not add up. [docs/performance.md](figures-of-wire-version-2.md#simulated) has the sum at full size.

## Reordering

The options were to share what links learn, or to allow some reordering from the start. Sharing lets one liar slow the repair of every link. An allowance at the sender alone
delays each real loss by up to 250 ms, since the acknowledgement of a gap comes too soon to settle it. So the receiver now waits too. 16 ms was no better than 8.

**Wrong guess:** that the receiver could simply wait 10 ms after a gap. A burst leaves the sender in one instant and is spread out by a queue, so the sender
saw less lateness than the receiver, and left the loss undecided. The receiver now works out from the stamps what the sender will see.

## Housekeeping beside a block

Links and the overlay used to wait for a pause between blocks, which a busy network never has. They no longer wait. That cost 13 ± 38 ms in a crash. Together with the probes it cost 3 ± 2 ms when calm, and nothing in a storm.
A block keeps the routes with which it began, so a subscription that moves meanwhile does not disturb it.

## A standing sample

A proposer drew its random sample in the slots before its turn. We hid the turn until it began, in `captured-seeds`, with 16 seeds. The runs with three and five had no other standby.

| standing members in each lane | 0 | 1 | 2 | 3 | 5 | turn known |
|---|--:|--:|--:|--:|--:|--:|
| blocks that took 6 s or more | 10 | 2 | 3 | 0 | 0 | 0 |
| median p99, s | 6 or more | 2.71 | 2.61 | 2.47 | 2.34 | 2.34 |

Each standing member costs a node 30 links, since others draw it too. Two took the mean from 106 links to 160 at 400 validators, and gained nothing when calm (0 ± 12 ms at full size).
So a node keeps three only if its turn can be a surprise: if its chain drives the slots, or they are short. A sample dealt by the epoch's seed would need half of the links.
We did not build that: its members would be outside the core too often, and the dead would keep their seats.

**Wrong guess:** that a standing sample was enough. At first even three members lost nearly every block. The proposer went on drawing during its turn, when its cap allowed
no dials, and so could draw only those who had dialled it. A draw now needs room for a dial, whether it dials or not. One member is also replaced every two minutes or so, because
attackers never restart, and would otherwise collect the seats.

## What did not pay

- Four contacts in each lane instead of two: 25 ± 34 ms in a crash and 43 ± 48 ms with liars, for 60 more links.
- No standby but the standing sample: `five-regions` lost 7 ± 6 ms.
- Never forgiving an accused entry, and complaining twice as soon: nothing beyond noise.
