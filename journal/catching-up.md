# Catching up beside live blocks

**The problem.** A validator that had been away needed three to four times its floor for the blocks that it had
missed. The aim is 1.5 times the floor and 1 s, where the floor counts the live blocks that come meanwhile.
The summary now has that figure, and `expect.catch_up_floors` checks it.

**How we knew.** `swell sim --trace` of one returning node showed four things.

- Its downlink was idle for 2.4 s. Old blocks waited until no live block flowed, and that included the time in
  which the node only relayed to others.
- After a partition it needed 2 s to learn the headers. It asked random peers, and most had been cut off with it.
- A holder with a thin uplink held up the end of each block.
- Honest holders got strikes, for being busy with a live block, or for letting go of parity that they had in memory.

**What we chose.** Old blocks get what live ones are *measured* to leave of the downlink (`blocks/downlink.rs`), and
are the last class on the uplink. A new link is asked for unknown roots at once. A slow holder takes up no window,
and others are asked beside it only when the window has no better use.

All figures are simulated: `swell sim scenarios/faults/NAME.toml`, and `--blocks 21` for `catch-up`.

| worst node | before | after | floors beyond 1 s, on other seeds |
|---|--:|--:|--:|
| `region-returns` | 7.4 s | 3.7 s | 1.42, 1.33 |
| `catch-up`, 64 Mbit/s | 9.3 s | 3.9 to 4.7 s | 1.31, 1.27, 1.66, 1.36 |
| `catch-up-large`, 16 MB at 500 Mbit/s | | 3.2 s | 1.24, 1.21 |

**What failed.**

| tried | result |
|---|---|
| Only lowering the holders' grants when a live block begins | The p99 of live blocks rose from 1.2 to 1.45 and 1.66 s: providers have standing grants, and every grant has a minimum. With Stop it is 1.26 to 1.30 s. |
| Asking others as soon as a holder is slow, and letting missed blocks go live | 1.63 and 1.85 floors in `region-returns`, where about a third of the download was duplicates or came too late. |
| Never asking beside a slow holder (`fetcher.slow_ms=2000`) | A better median, and 1.82 and 2.29 at worst. |
| Being content with one holder (`fetcher.holders=0`) | 1.48 and 1.53. |

**What is left.** A slow node that is catching up has a live block up to 0.1 s later, for what is already on its way.
The seed that misses the aim has a node that starts under the proposer's cap, it seems: its requests wait behind its
questions, and it blames the holders.

## Clients before custody

**The problem.** In `catch-up`, a node that had lately proposed missed its bound, in three seeds of five. It restarts under the cap, with few links. We had blamed the
handshakes. Counting the pieces that reached it showed a downlink that was mostly full, of the wrong things, and idle at the wrong time:

- Fetches for custody *started* after clients', but then shared the link with them. With few links a node finds nobody who has its lane, and so fetches whole blocks for custody.
- A new live block was taken to come at full speed, so all old ones were called off for half a second. It could not come, since the node had no providers.

| simulated, the worst node, in floors beyond 1 s; the bound is 1.5 | seed 21 | 2 | 4 |
|---|--:|--:|--:|
| before | 1.65 | 1.67 | |
| no fetch for custody starts while a client's is under way | 1.51 | 1.56 | |
| fetches of a lane wait for those of whole blocks, and a node without providers expects no inflow | 1.14 | 1.34 | 1.77 |
| **every fetch for custody waits for clients', and the same** | **1.21** | **1.35** | **1.12** |

Five more seeds gave 1.09 to 1.18. Custody now comes after a client's backlog, so the checker of promise 4 expects other roots on a proposer's link for 12 s after one, as it does after a restart.

`region-returns` missed in one seed of eight, for another reason. Most of a returning node's links lead to peers that were away too, so its first questions find two or three
holders. It looked for more only once a fetch had begun, and by then one thin uplink had been asked for the whole block. A fetch that waits for room now looks meanwhile.
The four worst seeds went from 1.55, 1.39, 1.36 and 1.31 floors to 1.43, 1.17, 1.33 and 1.18. A window of 600 ms gave 1.57 for the first.

## Roots that nobody can supply

Links stay bounded, and CPU does not yet. These runs had 250 validators and slots of 2 s, and each root's proposer died
after 50 ms. CPU is the simulator's own, on a busy machine, over 10 s after the last death.

| roots | most links | mean | CPU, ms a node a second | p99 of 2 kB blocks |
|--:|--:|--:|--:|--:|
| 0 | 177 | 105 | 0.8 | 0.22 s |
| 1 | 194 | 122 | 1.3 | 0.22 s |
| 30 | 186 | 121 | 8.7 | 2.12 s, which breaks P2a |

A run with 100 roots did not finish in seven minutes. The questions have one budget for all roots, so the cost should level
off, but we have not seen that. Nor do we know why the small blocks are late; the questions may be using up the control
traffic that a proposer's cap allows.

A search keeps 64 claims, and asks the other peers again every 6 s. We tried not asking again for claims that added nothing.
With 10 roots and 160 validators that saved 2% of the upkeep, so we left it out.
