# Many blocks at once

The first build of [several proposers](several-proposers.md) was correct and missed its aims. Five causes lay behind that. Figures are simulated and of one seed each, unless they say otherwise.
Several changes were built together, and a row says so where their gains were not measured apart.

## The simulator's 30 GB

We expected tables that grew with the blocks. A profile was flat: no function of the product had over 2%. Both large costs were the lab's.

- A run was exact, with a real store for each node, if validators times one block was small. It now goes by a slot's bytes. `sixteen-at-home` fell from 30 GB to 2.1 GB.
- The check of the upload cap worked out every backlog again for each block. With 1,800 blocks that took six minutes after the simulation had ended.

The scheduler did sort all busy transfers for each packet. It now keeps them in order, and looks only at those that have changed. We did not measure that by itself.
A tick still visits every transfer in memory, and so does the opening of a block. Neither reached 2% at 320 blocks a second.

## One order everywhere

Each provider served a slot's blocks as their headers had come, so each in another order. Every block then waited for its last lane, and receivers asked for deficits that were only queued.
All blocks of a slot now count as having come with the first, and go by length and root.

| `sixteen-at-home`, p99 by slot | first | third | sixth |
|---|--:|--:|--:|
| in order of arrival | 0.49 | 0.57 | 0.76 |
| in one order | 0.48 | 0.51 | 0.50 |

## Floods

A virtual clock orders one sender's pieces. But a sender that has no honest piece for a peer sent the flood at its full grant, and the grants of providers and lane-mates add up to twice a downlink.
Slow downlinks dropped 6% of all packets, and senders took that for their own uplinks, which they underrated up to tenfold.

| `a-third-floods`; with no flood it is 0.54 s | worst third |
|---|--:|
| the first build | 4.66 |
| one order, and blocks in excess behind every rank of the others | 1.69 |
| and sent only as fast as fills 90% of each downlink, with lenient timers | 0.81 |
| the same at 80% | 0.72 |
| and any block of over 1.5 shares is in excess | 0.70 |

The last row matters elsewhere. Four liars that took turns in two of six seats were never in excess, since each clock ran out between turns. Honest blocks took 2.6 s there, and now take 0.6 s.
We first blamed a reservation for the flood. Forbidding that gained nothing in that run, and stays because it would hold honest blocks back.

Each sender works the limit out from headers and the peer's stated downlink. We did not build a limit by delay, since acknowledgements come too seldom for slots of 400 ms.
Where a downlink can carry everything, blocks in excess may fill all of it. Otherwise honest blocks of uneven sizes could queue on a link that has room.

## Small blocks travel whole

Any block has 32 chunks or more, and a small one has a proof of 224 bytes for each. By calculation, sharing packets among chunks would have left 20 kB at 1.9 times its length.
So such a block now goes uncoded through one lane, while the others announce it.

| download, as a multiple of the block | coded | whole | and messages gathered |
|---|--:|--:|--:|
| 2 kB among 10 validators | 13.9 | 1.91 | 1.80 |
| 20 kB among 60 | | | 1.16 |

The price is one path in place of many. A withholding entry costs 0.4 s, and a withholding provider a wait and a round trip. Two things went wrong at first:

- With a third withholding, 1.4% of pairs took over 2 s. Nobody blamed a peer that announced and did not send, and a node with nobody left to ask still waited a second.
- A proposer does not relay its own block, so its subscribers were late whenever its own lane pushed. Its lane is now never chosen.

Each block still costs every validator one signature to check and one to make. Receipts are not batched across blocks, since each is a statement that certificates store.

## Refills

In `histories/proposers.py`, an emptied node fetched about 60 blocks a second while 50 new ones came. One fetch started in each tick, and lookups had 100 questions a second.
Raising both with the number of proposers did not mend the run. The nodes were short of CPU, took that for a downlink of 13 to 30 Mbps, and gave it all to tiny live blocks.
With whole blocks as well, the same seed refills 2,500 blocks in about 22 s, with seven nodes on four shared cores.
