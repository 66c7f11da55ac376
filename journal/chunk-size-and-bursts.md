# Chunk size and bursts

## The problem

A relay forwards nothing until it has a whole chunk, and sends each to some thirty peers. Long chunks
and long bursts should save CPU, in hashes and system calls, and cost time at every hop. A first
benchmark of QUIC alone had bursts of 12 at a third of the CPU of single packets, so we expected a
hard choice.

All figures are from `d66b44b` with [bench/experiments/variants](../bench/experiments/variants). Mixed links are
100-500 Mbps for 16 MB and an eighth of that for 2 MB. *Uneven* is 2, 0.1, 0.67 and 2 MB, the last
two overlapping. A dash means that over 1% never got a block.

## Chunks

1,408 bytes fill one packet, 4,224 three and 15,680 eleven. Bursts were shortened to match, which
took 16 KB chunks from 2.34 s to 2.09 in `brief`. Simulated p99, seed 0, 3 or 4 blocks:

| | one packet | 4 KB | 16 KB |
|---|---|---|---|
| `brief` | **1.83** | 1.89 | 2.09 |
| `brief-storm` | **1.99** | 2.32 | 6.09 |
| 250 x 2 MB | **1.57** | 1.68 | 2.15 |
| the same, storm | **1.75** | 1.99 | 5.79 |
| 64 x 16 MB | 1.68 | **1.66** | 1.69 |
| the same, storm | **1.75** | 1.90 | - |
| 100, uneven | **2.03** | 2.42 | 3.13 |
| the same, storm | **2.01** | 2.51 | - |

    bench/experiments/variants/compare sim brief,brief-storm - CHUNK_BYTES=4224,FEED_BURST=4 \
        CHUNK_BYTES=15680,FEED_BURST=1,SEED_BURST=1

Much of that is our transport's fault: a datagram that loses one fragment is lost whole, which at 5%
loss is 14% of 4 KB chunks and 43% of 16 KB ones. So we also ran long chunks on
[streams](streams-or-datagrams.md), which resend only the lost packet. Real processes, 28 validators,
seeds 0 to 2, side by side on a host that was saturated in most runs:

| | calm p99 | CPU, ms a block | uneven storm: first block | all four |
|---|---|---|---|---|
| **one packet** | **1.66-1.72** | 89-94 | **1.71-1.73** | **1.94-1.96** |
| 4 KB | 1.91-1.96 | 86-91 | 1.83-1.94 | 2.15-2.61 |
| 16 KB | 2.12-4.25 | 77-84 | 3.00-4.28 | 5.65, 6.13, - |
| 4 KB on streams | | | 1.65-1.76 | 2.54-2.88 |
| 16 KB on streams | 1.80-1.83 | 94-104 | 1.76-1.86 | 2.06-4.49 |

Streams cure the random loss, and spend the CPU that long chunks saved. With 16 MB blocks (16
validators, real, saturated) 16 KB chunks took 234-335 ms of CPU against 256-388, 9-17% less in
each pair; 4 KB chunks made no difference that we could see.

**One packet stays.** The most that long chunks save is a sixth of the CPU, and only on a network
that loses nothing. Blocks above 46 MB must have longer chunks, since k is at most 32,768, so they
inherit this weakness under loss.

## Bursts

The proposer gives an entry a *seed burst* at a time. A relay sends one peer a *feed burst* before
turning to the next. Simulated p99, seed 0:

| seed burst | 1 | 4 | 12 | 32 | by the rule |
|---|---|---|---|---|---|
| `brief` | 1.83 | 1.92 | 2.07 | | 1.83 |
| `brief-storm` | 1.99 | 2.00 | 2.11 | | 1.99 |
| 250 x 2 MB | 1.57 | 1.59 | 1.62 | 1.72 | 1.57 |
| the same, storm | 1.72 | 1.70 | 1.76 | 1.98 | 1.75 |
| 64 x 16 MB | 1.69 | 1.68 | 1.68 | 1.66 | 1.68 |
| the same, storm | 1.77 | 1.76 | 1.75 | 1.74 | 1.75 |

No fixed length suits all, and the rule (so many rounds of the lanes, more where uplink is scarce) is
within noise of the best in each row. It gives 1 in `brief`, so those cells are one run.

| feed burst | 1 | 2 | 12 |
|---|---|---|---|
| `brief`, worst of three seeds | 1.818 | 1.826 | 1.830 |
| `brief-storm`, each seed | 1.942 1.954 1.940 | 1.960 1.958 1.966 | 1.978 1.972 1.974 |
| `scaled-storm`, seeds 1 and 2 | 1.680 1.688 | 1.670 1.690 | 1.670 1.686 |

Here the design as it stood **lost**. Twelve packets hold a 10 Mbps uplink for 14 ms while other
subscribers' links idle. The feed burst now shortens where uplink is scarce.

CPU for a node and a block, real, ranges over three seeds:

| | as it stood | feed 2 | seed 1, feed 1 | seed 12 |
|---|---|---|---|---|
| `brief` | 112-119 ms | 115-120 | | |
| 28 x 2 MB | 89-94 | 95-97 | 95-98 | 89-96 |
| 16 x 16 MB | 256-388 | | 297-446 | |

**The hard choice was not there.** At 2 MB, no bursts at all cost 4-10% more CPU, not 200%. The node
wakes at most once a tick, and what one peer is owed in a tick leaves in one system call whatever
the order of turns. At 16 MB the host was too noisy to say: the three pairs differ by +5%, -2% and +74%.
