# A simulated CPU

**Problem.** The simulator assumed four free cores for each node, and told the protocol nothing of its load. So it showed 0.26 s for a load under which real nodes took 7 s, and nothing tested the CPU's part in the advice without real processes.

**Decision.** `node.cpu` gives each node some cores, and charges it the prices that [were fitted to real runs](few-and-cheap-turns.md#where-the-time-goes). The node's own meter turns the simulated turns into the load that the protocol is told.
It is off by default, since the prices are those of one busy virtual machine, and any change redraws every fixed seed.

## Against real nodes

Eight validators on 1 Gbps each publish a block every 400 ms, for 10 s. The real ones were development builds on four cores that other work also used. They got 0.34 and 0.43 cores each in the two overloaded runs, so the simulation has 0.38.
No price was fitted to these runs. Each cell is one run, with p50 and p99 in seconds.

| blocks | real | simulated | with `cores = 0.38` |
|---|---|---|---|
| 0.5 MB | 0.32, 0.59 | | 0.23, 0.30 |
| 1 MB | 1.0, 2.4 | | 1.2, 3.8 |
| 2 MB | 1.9, 8.8 | 0.19, 0.30 | 4.6, and 76 of 200 blocks refused or lost |
| 2 MB, cut to the advice | not run | | 0.26, 1.1; the last two thirds have a p99 of 0.30, with blocks of about 550 kB |

**It finds the load at which the collapse begins, and overstates a deep one.** Real work gets cheaper in a backlog, since batches grow and caches stay warm: a node took 22, 17 and 11 CPU-ms a MB in those runs. The model saves only the wake-ups and the sends.
It is too kind just below the limit, because its cores are never taken away for a moment.

## Options

| | |
|---|---|
| raise the prices that every run pays | A turn then reads the whole socket and sends all at its start. It would hit the pacer's burst limit and not the CPU, and the grid of 2 ms would round every turn up. Not built |
| read only what the turn can pay for, and carry the debt | chosen |
| copy the meter's rule into the simulator | The two would drift apart, and the rule is what we want to test |

## Messages, links, and cores that change

A large set collapses by its messages and dials, which cost nothing here but their datagrams. A node now also pays 3 µs for a message at each end, 500 µs for a handshake, and 50 µs a second for an open link.
**Those three prices are estimates, and were not fitted.** The event `cores` takes cores away for a while.

With 0.11 cores each, 136 validators carry 100 kB every 333 ms in 0.33 s. After 8 s on 0.22 of those cores, the code of aa34c246 left 27% of all pairs undelivered, and most blocks of the next 6 s were late, as on real processes.
