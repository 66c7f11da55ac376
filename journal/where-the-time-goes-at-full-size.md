# Where the time goes, at 2fc3de4f

`tidewater` and `tidewater-storm` ran once each at 2fc3de4f: 1,000 real validators and 16 MB, on 250 machines of 4 cores. The seeds were 81001 and 81002, with 8 and 7 blocks. A probe on each machine sampled every thread's time, and the nodes' `explain` records gave the phases.
The machines were virtual, with no GFNI or AVX-512, and each had four validators. Caps, delays and loss were emulated in each process, and tunnels used the same cores. No pair was undelivered, no byte was wrong, and no proposer passed its cap.

**The limit** is 1.28 s for the bare bytes on 100 Mbps. With proofs, framing, three hops and a rebuild it is 1.51 s, and 1.59 s in a storm, by a model. The p99 is 1.4 times that.

| seconds from the publish call | calm: 50% | 90% | 99% | last | storm: 50% | 90% | 99% | last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the first chunk | 0.16 | 0.20 | 0.25 | 0.47 | 0.11 | 0.18 | 0.23 | 0.26 |
| k chunks | 1.65 | 1.72 | 1.92 | 2.97 | 1.58 | 1.88 | 1.95 | 3.45 |
| rebuilt and checked | 1.70 | 1.81 | 2.10 | 3.23 | 1.62 | 1.96 | 2.15 | 3.64 |
| the client has the bytes | 1.72 | 1.83 | **2.15** | 3.23 | 1.63 | 1.98 | **2.19** | 3.66 |

| shares of a node's wait | calm, up to 90% | calm, over 2 s | storm, up to 90% | storm, over 2 s |
|---|--:|--:|--:|--:|
| pairs | 7,193 | 135 | 4,404 | 341 |
| network threads compute | 10% | 10% | 13% | 12% |
| they send and receive, in the kernel | 6% | 7% | 6% | 6% |
| they wait for a core | 9% | 36% | 9% | 15% |
| coding threads run; wait for a core, summed over the threads | 4%; 17% | 4%; 34% | 4%; 14% | 7%; 31% |
| disk threads run | 0.2% | 0.2% | 0.2% | 0.2% |
| the machine's steal | 6% | 52% | 8% | 21% |

For the rest, a node waits for packets. Up to the 90%, `explain` named the upstream for 64% of the calm pairs, which is mostly a proposer on 100 Mbps, and the node's own downlink for 36%. Every proposer on 100 Mbps kept its uplink full.

**Why the last were last.**

| steal at the receiver, calm | pairs | over 2 s | p99 | p99 of k chunks | rebuild and read: p50, p99 |
|---|--:|--:|--:|--:|--:|
| under 3% | 3,924 | 0 | 1.85 | 1.75 | 0.09, 0.22 |
| 3 to 20% | 3,174 | 3 | 1.86 to 1.89 | 1.77 | 0.10, 0.32 to 0.37 |
| 20 to 35% | 582 | 7 | 2.03 | 1.83 | 0.13, 0.36 |
| over 35% | 312 | 125 | 3.18 | 2.86 | 0.17, 0.55 |

- Calm, the tail is slower machines: 4% of the pairs have 93% of the late ones.
- In the storm it is one slow proposer. It had 57% steal, sent 2.09 blocks where others on its link sent 1.5, and everybody had k chunks 0.2 s later. That block has 287 of the 341 late pairs.
- **392 of the 476 late pairs had their k chunks within 2 s.** The rebuild and the read then made them late. That work all comes after the last chunk, though the coding threads are nearly idle before it. Four validators rebuild at once on these four cores, which lengthens it.
- Proposers with 240 Mbps or more sent 2.36 blocks every time, so they keep nothing back for a loss.
