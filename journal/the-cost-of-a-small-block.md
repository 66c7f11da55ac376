# The cost of a small block

[Whole blocks](many-blocks-at-once.md#small-blocks-travel-whole) made small blocks cheap on the wire. This is about everything else.

## On real nodes

`cargo bench --workspace --bench small_blocks -- 12 2000 50 60` runs twelve validators in one process. Each publishes 2 kB every 50 ms. These are single runs of a development build on a busy host.

| for each block, at each node | before | after | the least possible |
|---|--:|--:|--:|
| CPU | 1.49 ms | 1.0 ms | about 0.2 ms, for four signature operations |
| memory, while it is retained | 9 kB | 4.7 kB | |
| disk | 29 kB | 29 kB | 2 kB |
| blocks drained a second | 168 | 1,130 | |
| blocks refilled a second | 305 | 430 | |

- Each verdict that a client waited for reviewed every fetch. That is quadratic, and was 35% of the CPU of 100 simulated validators at 2,000 blocks a second.
- The node built its whole status in every slot, to learn whether its turn was near.
- Roots and keys were compared through `memcmp`, in every table.
- Custody's offers and requests had the limits of one proposer. They now grow with `Membership::scale`, up to 32 times.

**What we suspected wrongly.** The tick still visits every transfer, since that is 2% of the CPU.

**What is left.** Signatures are a third of the engine's CPU. One receipt for many blocks would save part of that, but each certificate would then carry a Merkle path for each signer.
The disk holds each proof twice, and a manifest fills a page. Both need a new format.

### A second profile

It is of ten release processes with clients over HTTP, on a busy host. No one part is large.

| part of a 2 kB block's CPU | share |
|---|--:|
| QUIC and the socket | 15% |
| signatures | 14% |
| waking the coding pool, mostly to prepare memory that so short a block does not use | 8% |
| the disk's thread | 7% |
| encoding | 4% |
| planning fetches, which looked at every block in memory | 2% |

The pool is no longer woken for that, which halved its part, and the plan looks only at its orders.
Packets of routine messages now share acknowledgements. That cut a node's sends from 6.5 to 5.0 a block, and from 22 to 18 at 100 kB.
All together they saved about 3% of the CPU in two alternating pairs of runs, which is within the noise.

Blocks of 100 kB and of 1 MB have profiles as flat. In `proposers/sixteen` on emulated links, the network thread has over half of a node's CPU.
Nearly half of that is reading, sealing and sending. After 32,000 retained blocks, no function whose cost grows with them had 2%.

## Blocks just too large to travel whole

In `proposers/everybody`, a block has so few chunks that every lane's rounding and spare counted. With many proposers each lane now gets the least quota, and a receiver asks for what it lacks.
The download of eight slots fell from 1.68 to 1.30, and their time rose from 0.25 s to 0.27 s. Blocks travel whole up to 66 kB, and no longer 43 kB.

The slowest pair of a whole run rose from 1.1 s to 6.1 s on one seed. That came from [the limit on floods](uneven-proposers.md), and not from the quota.

## Floods again

| `a-third-floods`, seed 1; with no flood it was 0.52 s | worst third |
|---|--:|
| before | 0.63 |
| the rate of blocks in excess follows from what a slot's honest blocks leave | 0.44 |

Among 16 validators with honest blocks of 20 kB, a flood still made 0.32 s into 0.85 s. Refunding whole blocks' grants did nothing, nor did a lower fill.
The cause was at the liars' entries: seeds in excess were allowed a longer queue than relays, so honest relays starved there, and their entries were taken for late. With that mended it is 0.30 s.

It is not mended before links have been measured. A flood from a network's first second makes 0.25 to 0.36 s into 0.77 to 0.91 s.

The tighter limit at first slowed the example DAG from 13 rounds a second to 1.6, and no test showed it. Its links are not yet measured, so all its honest blocks count as in excess.
The limit is now tight only while under 45% of the last 64 blocks are in excess.
Only then do their seeds have the lower rank. When all proposers outran the links, it left the busiest relay no turn for its own blocks, which took 17 s in place of 12 s.
