# Half an hour of a fast chain

**Question.** Do memory, disk and CPU stay level on a fast chain with followers?

## The soak

    bench/soak.py runs/fast --swell target/release/swell --scenario scenarios/soak-fast.toml --window 1000

One run of a release build of d85caf12, on a fresh seed, with data in memory: 9,000 blocks of 50 kB to 2 MB, one every 200 ms. Eight validators and twelve followers ran, and four of the followers were killed every minute.
Builds and simulations saturated the same cores, more so as the run went on. No promise was broken, and none of 63,000 pairs was late or undelivered.

| validators, from slot | pairs | RSS, MB | largest RSS, MB | open files | disk, MB | CPU, ms a slot | p50, s | p99, s | worst, s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 7000 | 75.8 | 113.5 | 56.9 | 26.3 | 19.0 | 0.138 | 0.412 | 0.993 |
| 1000 | 7000 | 82.3 | 95.3 | 62.4 | 33.5 | 19.3 | 0.144 | 0.396 | 0.972 |
| 2000 | 7000 | 87.0 | 101.0 | 62.5 | 31.9 | 19.5 | 0.138 | 0.436 | 0.967 |
| 3000 | 7000 | 86.7 | 95.4 | 62.6 | 31.5 | 18.3 | 0.156 | 0.459 | 0.864 |
| 4000 | 7000 | 91.1 | 101.7 | 62.6 | 34.9 | 18.5 | 0.155 | 0.484 | 1.058 |
| 5000 | 7000 | 90.8 | 106.4 | 62.1 | 35.3 | 18.9 | 0.154 | 0.481 | 0.840 |
| 6000 | 7000 | 92.5 | 105.8 | 62.6 | 33.2 | 19.4 | 0.156 | 0.440 | 0.712 |
| 7000 | 7000 | 95.8 | 107.1 | 62.9 | 34.7 | 19.6 | 0.168 | 0.473 | 0.810 |
| 8000 | 7000 | 95.0 | 106.5 | 62.8 | 34.1 | 19.2 | 0.159 | 0.480 | 1.033 |

| followers, from slot | pairs | RSS, MB | largest RSS, MB | open files | disk, MB | CPU, ms a slot | p50, s | p99, s | worst, s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 7200 | 59.2 | 71.3 | 53.9 | 18.5 | 13.3 | 0.160 | 0.376 | 0.567 |
| 1000 | 8000 | 64.9 | 75.8 | 59.5 | 23.5 | 13.3 | 0.177 | 0.438 | 0.822 |
| 2000 | 8000 | 68.1 | 77.3 | 59.6 | 22.7 | 13.5 | 0.162 | 0.386 | 0.706 |
| 3000 | 8000 | 68.0 | 75.8 | 60.0 | 22.2 | 12.8 | 0.186 | 0.507 | 0.998 |
| 4000 | 8000 | 70.2 | 78.3 | 60.0 | 24.7 | 12.6 | 0.180 | 0.489 | 1.329 |
| 5000 | 8000 | 69.5 | 80.4 | 60.1 | 23.2 | 13.0 | 0.178 | 0.495 | 1.022 |
| 6000 | 8000 | 70.7 | 79.2 | 60.1 | 23.1 | 13.4 | 0.176 | 0.436 | 0.921 |
| 7000 | 8000 | 73.9 | 81.0 | 60.3 | 24.5 | 13.7 | 0.191 | 0.536 | 0.870 |
| 8000 | 8000 | 72.9 | 83.5 | 60.2 | 24.0 | 13.4 | 0.183 | 0.496 | 0.854 |

Disk, descriptors and CPU are level. **The script's verdict was that the followers' p99 grew,** by 1.28 times against its limit of 1.25. That column jumps by as much between neighbouring windows, and the host's load rose, but no quiet run has shown that the host is the cause.

## Memory crept by 9%

That is within the script's limit, but it would be 600 MB a day if it went on. So a node ran under heaptrack for four minutes, with 4,500 blocks of 40 kB among four validators.

Of 21 MB that were live at the end, one table was far larger than a retention's worth: the tombstones of deleted roots, with 0.86 MB, or 190 bytes a block. Custody and the store each keep 32,768 of them, which a chain of five blocks a second fills only after 110 minutes. The rest were buffers for coding and sockets.

To pass that bound sooner, four validators each published 20 kB in every slot of 50 ms that they could, with a retention of 100 slots. That made 50 blocks a second, so the tables were full after 11 minutes.

| minutes | 2.5 | 5 | 7.5 | 10 | 12.5 | 14.5 |
|---|--:|--:|--:|--:|--:|--:|
| anonymous memory of the first node, MB | 32 | 34 | 36 | 41 | 42 | 43 |

The growth slowed from 1.2 to 0.4 MB a minute. That fits the tombstones, but does not show a plateau. So the same load ran for 35 minutes on 404eff6c, with 165,000 blocks, which is nine hours of the soak's chain. The tables were full after seven minutes.

| minutes | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|--:|--:|--:|--:|--:|--:|--:|
| anonymous memory of the largest node, MB | 38 | 41 | 43 | 45 | 45 | 46 | 46 |

The last 15 minutes added 1 to 2 MB at each node, which is under 30 bytes a block. We take that for the allocator's fragmentation, but a leak so small is not ruled out. No follower took part in these runs.
