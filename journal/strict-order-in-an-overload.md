# Strict order in an overload

Figures are simulated: 16 validators on 2 Mbps with slots of 1 s, unless they say otherwise. Each is the slowest pair of the accepted blocks, in seconds. The losers are in [a patch](../bench/experiments/overload/README.md).

## The problem

Accepted blocks took up to 33 s where 12 are promised, and we had taken that for [refusing too late](late-blocks-under-load.md#refusals). Then we tried a load of 110%, which took 51 to 57 s: worse than 160%.
A trace of all validators showed that most blocks came in about 12 s, and that the rest starved.

- **Refusals keep every uplink full.** A receiver that had left its lanes ranked below the subscribers of all later blocks. Once its holders had made the block old, it got nothing until the load ended.
- **After two refused slots the load meter read zero.** The next block counted as the first on an idle network, so it had no quota, and went last once its slot was over.
- **Reports came late and were too low.** They were zero for the first 5 s. They also divided by the link's rate, of which a full thin link carries 62% in new chunks.

## What we chose

While over a third of the stake reports a backlog of over 2 s, and for 8 s after, the network is *overloaded*. All ranks then compete as one, oldest block first. Blocks stay live for 15 s, all have quotas, and timers wait their longest.
A report divides by the measured goodput, and any three waiting or late blocks count as evidence.

| load | before | after |
|---|--:|--:|
| 110% for 60 slots | 51, 53, 57 | 10.9 |
| 160% for 40 slots | 24, 26, 29 | 5.8, 7.8 |
| 320% | 23, 24, 25 | 14.2 |
| four proposers among 7, 320% together | 12, 17, 28 | 12.0, 13.8, 13.9 |
| `overload/a-burst`, where nothing is refused | 11.2 | 7.5 |
| 4 s at 160% and then 50%, with a colluding third of 18 | 12.0 | 11.1 |

More blocks are accepted too: 42 of 60 at 110%, where it had been 35 to 38.

The parts were timed only in these groups, on one seed. Each row adds to the one above.

| | 110% | 160% |
|---|--:|--:|
| before | 51 | 29 |
| blocks stay live, relays and requests go by age, and timers wait | 14, or 31 to 37 with small changes | 14 to 26 |
| every block has a quota, seeds go by age too, and the new reports | 11.3 | 8.5, on another seed |

## Rejected

| | result |
|---|---|
| refuse until the backlog has drained, with the earlier reports and nothing else | 36 s at 160%. This led us to the blocks with no quota |
| seeds wait until the proposer has nothing to relay | 20 to 58 s at 110%: a busy proposer's block starved, and all then fetched it at once |
| seeds go first, as usual | 12.9 s against 11.3 at 110% |
| requests by name keep their lower rank | 14.2 s against 11.1 with colluders |
| overloaded from 0.5 s of backlog | the same, but 15.6 s against 13.9 with four proposers |

## A link that stayed congested

With these changes `new_blocks_are_certified_in_time_once_a_cut_has_healed` failed, although its network is never overloaded. We did not find which change tipped it.
One link's queue of messages grew without end. Each uncertified block repeats its request every 0.75 s, so 44 of them fill a link's window, which delays further blocks. Requests are no longer repeated on a congested link.

## What is left

No report can show a backlog before three blocks wait, or one liar's block could have honest ones refused. So the first three slots are always accepted. At 320% they are 12 to 15 s of work.
A short overload can be a little slower than before: 5.4 s at 147% among 260 took 8.6 s, not 7.8, on one seed and with other changes between the builds.

On the final code and fresh seeds, 320% took 13.1 to 17.5 s. Four proposers took 10 to 13 s on seven seeds, and 24 s on one, which we have not traced.
**The limit for refusals was tuned on 16 validators, and is too high for 260 with slots of 150 ms.** At 118% the first refusal came after 90 slots, and blocks took over 12 s from about the 70th on.
