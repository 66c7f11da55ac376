# Where the time goes, after the changes against overload

`tidewater` and `tidewater-storm` ran once each with 1,000 real validators and 8 blocks of 16 MB, on [250 machines of 4 cores](overload-on-machines.md#method). The seeds were 93001 and 93002, and the method is that of [the table of 2fc3de4f](where-the-time-goes-at-full-size.md).
No pair was undelivered, no byte was wrong, and no proposer passed its cap. **These machines had GFNI and less steal than that table's,** so the two do not show the gain of the code alone.

**The limit** is 1.28 s for the bare bytes on 100 Mbps. With proofs, framing, three hops and a rebuild it is 1.51 s, and 1.59 s in a storm, by a model. The p99 is 1.25 and 1.15 times that.

| seconds from the publish call | calm: 50% | 90% | 99% | last | storm: 50% | 90% | 99% | last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the first chunk | 0.10 | 0.15 | 0.18 | 0.24 | 0.10 | 0.13 | 0.19 | 0.20 |
| k chunks | 1.54 | 1.61 | 1.69 | 3.28 | 1.55 | 1.68 | 1.73 | 2.33 |
| rebuilt and checked | 1.55 | 1.65 | 1.85 | 3.41 | 1.56 | 1.72 | 1.80 | 2.46 |
| the client has the bytes | 1.56 | 1.67 | **1.89** | 3.44 | 1.57 | 1.74 | **1.83** | 2.49 |

| shares of a node's wait | calm, up to 90% | calm, over 2 s | storm, up to 90% | storm, over 2 s |
|---|--:|--:|--:|--:|
| pairs | 7,193 | 50 | 5,033 | 8 |
| network threads compute | 11% | 12% | 13% | 15% |
| they send and receive, in the kernel | 6% | 7% | 5% | 9% |
| they wait for a core | 8% | 39% | 6% | 25% |
| coding threads run; wait for a core, summed over the threads | 3%; 15% | 5%; 61% | 3%; 11% | 9%; 42% |
| disk threads run | 0.2% | 0.3% | 0.2% | 0.2% |
| the machine's steal | 4% | 53% | 4% | 65% |

For the rest, a node waits for packets. Up to the 90%, `explain` named the upstream for 60% of the pairs, and the node's own downlink for 40%. Every proposer on 100 Mbps kept its uplink full.

**The last were on slower machines.**

| steal at the receiver | calm: pairs | over 2 s | p99 | rebuild and read: p50, p99 | storm: pairs | over 2 s | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| under 3% | 4,921 | 0 | 1.71 | 0.04, 0.16 | 3,483 | 0 | 1.79 |
| 3 to 10% | 2,168 | 0 | 1.72 | 0.06, 0.30 | 1,426 | 0 | 1.82 |
| 10 to 20% | 521 | 0 | 1.78 | 0.07, 0.35 | 419 | 0 | 1.83 |
| 20 to 35% | 197 | 12 | 2.17 | 0.13, 0.46 | 159 | 0 | 1.85 |
| over 35% | 185 | 38 | 3.12 | 0.15, 0.58 | 105 | 8 | 2.14 |

40 of the 58 late pairs had their k chunks within 2 s. The median rebuild now takes 0.02 to 0.03 s, but on a starved machine the coding threads wait for a core over ten times as long as they run.
Fast proposers still send 2.3 blocks, and so keep little back.

**The release, on the same machines and seed, took 2.38 s calm,** with 1,073 late pairs. One of its proposers had 48% steal, and that block took 2.27 s at the median node. In our run that proposer had 8%, and the worst had 13%. So most of the difference is that draw.

## What stands in the way

Up to the 90%, the time is within a tenth of the limit, and links are full. The rest is steal. A higher priority for the last step of a rebuild is the next thing to try; trials on a busy machine showed nothing.

## `brief-storm`

A hundred validators on 10 Mbps have a floor of 1.84 s and three hops, so they [have no room](the-last-milliseconds.md). Each cell is one run of five blocks on 32 quiet cores, with builds in turn.

| seeds 91031 to 91033 | 2fc3de4f | 22ff1728 |
|---|---|---|
| p99 | 2.005, 1.993, 2.011 | 1.995, **2.006**, 1.987 |
| k chunks, p99 | 1.997, 1.976, 1.994 | 1.986, 2.001, 1.982 |
| from them to the verdict, the median in ms | 10, 12, 12 | 6, 6, 5 |

Early decoding gains 6 ms, and the p99 now lies on both sides of 2 s. In the run that missed, the k chunks themselves were late.

**Wrong guess:** that the network thread's tick costs much. With 0.6 ms for 2, the p99 was 2.006, 2.007 and 2.020 against 2.001, 2.008 and 2.001, for 28% more CPU.
What is left is the pacer's queue, which is worth 12 ms and guards against late threads, and the proofs, which the commitment fixes.
