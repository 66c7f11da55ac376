# Capacity apart from pace

**Decision.** Each direction of the link has a fast *pace*, at which the node sends and grants, and a slow *capacity*, which peers are told. Every cut of the pace expires.
Loss that is the same at two paces is random. On a link that another flow shares, trains go on until they have half, and relays compete for it. [The protocol](../docs/protocol.md#the-controller) has the rules.

## The problem

One estimate did both jobs. It fell on 400 ms of evidence, and rose only by a train or a full link, which frequent turns forbid. Three things pass for an overload and are none: an outage, random loss, and TCP's queue.
Each had left estimates at a tenth or less for good, and each had its own workaround.

Times are p99s in seconds, simulated unless marked. "After" includes other changes to the live path, and is on seeds that were not used for tuning where it gives a range.

| | before | after | floor |
|---|--:|--:|--:|
| a sudden 20% loss on kernel links, the median; real, one run | 4.5 | 0.83 | 0.75 |
| `links/a-sudden-rise-in-loss` | never | 1.3 to 2.3 | about 1 |
| `links/spells-of-outages`, the worst pair | 6.2 | 0.08 to 0.25 | 0.2 |
| `links/every-uplink-beside-bulk-tcp` | 10.8 to 12.5 | 4.5 to 5.9 | 2.8, and queues |
| `uploads-beside-blocks` | never | 1.8 to 2.6 | 2.0 |
| 25% loss from the start, with 16 MB | 9 or never | 2.3 to 2.6 | 1.9 |

`uploads-beside-blocks` **misses its target** of 2.2 s in each third on a third of the seeds. TCP keeps 70 to 80% of the median uplink there, and half of the worst.
With Cubic on real kernel links (`bench/share-with-tcp.py`, 12 validators at 10 Mbps, a saturated host, one run each), a neighbour's TCP kept 36% during a block against 58% before, and 72% overall against 81%. Blocks took 2.86 s against 2.98.

## What each rule gains

| switched off | scenario | with | without |
|---|---|--:|--:|
| the test of loss in real traffic | the sudden rise, 3 seeds | 1.7 to 2.4 | never |
| the same | 25% loss from the start | 2.3 to 2.6 | 2.9 to 3.1 |
| the test of loss in the first trains | the same | 2.3 to 2.6 | 9 or never |
| expiry | racks, 4 seeds | 1.1 to 2.2 | 1.2 to 2.1 |
| a slow capacity | racks, 2 seeds, an early build | 2.0 and 2.5 | 2.3 and 2.6 |
| a shared link is offered 1.8 times its pace, and not 1.5 | `uploads-beside-blocks`, 4 seeds; tried at 1.9 | 1.8 to 2.4 | 1.9 to 2.5 |

## Racks

The first build took `racks-and-a-thin-ocean` from 1.6 and 1.7 s to 3.5 and 2.2. There were three causes.

- **A rack's loss passed for random.** It does not fall with one member's rate. Its queue was hidden, since a receiver subtracts from its reports the delay that most of its paths show, and most came from racks. The test now needs the round trips to be short too.
- **That subtraction was wrong in itself.** A queue in front of a downlink spares no path. If a quarter are spared, their delay is subtracted. Alone, this took 2.0 and 2.5 s to 1.6 and 2.0.
- **Cuts expired between a rack's peaks.** A cut for a queue at the uplink now holds for 8 s after that queue was last seen. Alone, 2.0 and 2.5 became 1.9 and 2.1.

With all three, four seeds took 1.65, 1.59, 2.20 and 1.12 s, against 1.71, 1.61, 2.35 and 1.10 before. That is no worse, and no nearer to the target of 1.4.

## Wrong guesses

- **A plateau of two trains is no proof on a shared link.** Readings there scatter by a third, so two often agreed by chance, at a thirteenth of the rate. Only an overload of 1.8 ends the probe.
- **One burst of TCP's loss in a confirming train passed for a policer,** and such a link was never probed again.
- **A policer passed for random loss,** since its burst hides a part of the first reading's loss. We had loosened the test that showed this, in the belief that the cut had merely expired. The first reading of a flow, and of a spell, no longer counts.
- **A link of 2 Mbps passed for shared.** The first train overfills its queue before the part that is read. Loss now counts towards the queue that a train may have made.
- **A very slow proposer competed with its own queue,** and believed a reading of 30 packets over its trains. Both spent its allowance on resends. About one seed in twenty still breaks P5c, against one in five.
- **`brief-storm` is not bound by estimates.** The proposer's is within 1.5% in the simulator. A downlink queue of 30 ms, an uplink queue of 5 or 35 ms, and a first level of 1.4 gained nothing on its 1.97 s.
  Every uplink carries about 1.19 blocks, which takes 1.90 s.

## After the joining

Four required simulations failed once this estimator met the deadlines. Each figure is simulated, and is for that change alone.

| what was wrong | change | before | after |
|---|---|--:|--:|
| Overdue blocks took what a live load seemed to leave until three blocks in a row had been late. By then seconds of chunks were on order | They yield once the blocks under way suggest a lag | the slowest live block after a healed partition, mean of 6 seeds: 1.98 s | 1.80 |
| That load was counted at the wire cost of long blocks | It counts the proofs of short ones | with the above, 4 seeds: 1.83 | 1.73; 1.87 on the test's seed in the last build |
| Routers of 50 ms never showed the 55 ms at which grants aim | Grants aim at half of what such a router holds | `slow-links-among-eight`: 10 seeds of 16 fail | 4 of 12 |
| A confirming train beside blocks offered 2.4 times the link. Its helpers lost 36%, where the link dropped 58% | A result far above the train is not believed | the estimate, in true rates: 1.57 | 1.26 |
| Delays count from their lowest, so TCP's queue seems empty for seconds after a loss. A proposer did not compete in such a lull | For a proposer the other flow is present 8 s longer | the worst block of `beside-tcp`: 3.06 s | 2.24 |
| TCP's queues at a train's helpers passed for a hidden overload, so downlinks were believed at a tenth | A downlink's trains go on through such queues | `uploads-beside-blocks`, the worst third, mean of 4 seeds: 2.27 s | 1.98 |

We had blamed the healed partition on the estimator. Its estimates there were right to 1% for downlinks.
The last row is within the noise of four seeds. Six fresh ones took 1.80 to 2.79 s, and two missed the 2.2, where a proposer believed under a third of its uplink.

| tried | result |
|---|---|
| a flat 15% on the load that live blocks make | 1.50 s for the healed partition, but long blocks do not cost that, and their catching up would pay |
| cutting flowing grants to a half behind a full shallow router | 4 or 5 seeds of 18 still fail. Downlinks drop a tenth of the datagrams of a fast proposer's block, since shares add up to two links |
| on a shared uplink, the best train of a probe counts, and the median's queue too | the worst third of `uploads-beside-blocks` over 10 seeds: 2.06 s against 2.11 |
| that, and a link stays shared while its median path has a queue | 2.52 s over 4 seeds, one of them 3.6 |

### Regrowth

[K20](bugs/bug-K20-a-spell-of-loss-stalls-supplies.md) still failed on real nodes. Five spells of 55% loss cut an uplink to 0.3 Mbps. A period then has five packets, so no reading shows the loss to be random, and each spell lengthens the hold.
The table has the time for a supply of 50 kB after the spells, with six networks of five on three busy cores.

| build | supplies over 12 s | the slowest |
|---|--:|--:|
| cuts expire | 4 of 14 | over 30 s |
| an unmeasured uplink doubles while the scavenger is held back | 1 of 18 | 17.7 s |
| it returns at once to what it had shown, and acknowledgements say whether it is held back | 0 of 18 | 2.5 s |
| the same, where trains had measured the links first | 5 of 14 | over 30 s |
| a measured uplink regrows too, after a deep cut to under 4 Mbps; measured first or not | 0 of 18 | 4.8 s |

The cost is for a policer that really falls that far. It is overrun about every 3 s while traffic fills it, until a train measures it.

## What remains

`spell.rs`, `doubt`, `review_cap` and `REACHING_GAIN` are gone. `Grants::reach` stays: it lifts a downlink that is believed at a fiftieth within one block, and deleting it was not tried.
A downlink's cut from a mere guess does not expire, since the link has shown no rate to return to.
Taking a measured uplink as a sign of a faster downlink mended one such seed. It was dropped, since it would give slow downlinks behind fq_codel the bursts that take a proposer past its cap.
Rates for single paths are still only the receiver's limits on thin paths.

On one seed with 20 blocks, `a-quarter-gigabyte` takes 0.29 to 0.38 s from its ninth block on, and up to 0.73 s before. Its seeds have no quota for the first six blocks, and its downlinks are believed at under half.
`racks-and-a-thin-ocean` had blocks of up to 2.8 s in the first half of one run, and up to 1.4 in the second. Some downlinks there start at a seventh of their rates.

## The CPU

The node reports the greatest of three shares of time: in the network thread's turns, running or runnable by the scheduler's count, and with a rebuild waiting. From a load of a half, it claims `traffic x 0.75 / load`.

Only the claim is limited, and not the pace, or every burst would lose a quarter of a core. The load is averaged over a slot for the same reason. A light load sets no limit, since it is mostly fixed costs.
On a host that is busy with other work the load is high at any traffic, so no limit is under 40 Mbps, and traffic under 20 Mbps sets none.

Six real validators on four busy cores each offered 3 MB every 400 ms, and heeded the advice. They got 21 MB/s at a p99 of 0.27 s. Before, they were advised all 45 MB/s, and 5 of 120 blocks missed their slots.
That is one run each, with other savings of CPU in between. The most that those cores carry was not measured, nor was a cgroup's quota. With slots of 100 ms on starved cores, the cost for each block held the claim at its floor.

## DSCP

`quinn-udp` gives every datagram a traffic class of its own, which overrides the socket's. So a marked socket sends by its own `sendmsg`. It is off by default, since some networks drop or delay marked packets. Its gain was not measured.
