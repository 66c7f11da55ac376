# M125: a stalled proposer overruns a shallow queue

**Found by** the test of stalls, on real processes with emulated links.

**How it showed.** Behind a policer or a queue of 5 to 10 ms, a proposer that was often stopped was slower than aa34c246 in nine pairs of nine, by 5 to 50% in eight. In the ninth its blocks took 3.6 s and then up to 8.5 s. The cap held.

**Cause.** [M122's fix](bug-M122-a-stalled-proposers-uplink-idles.md) queues up to 60 ms of seeds, and such a router drops them.

**Fix.** Once the uplink drops seeds while that queue is in use, it is not used for a minute. The simulator shows the bug with a pause of 40 ms in every 120. These are the blocks' mean p99s on three seeds:

| the router holds | 2fc3de4f | 94841434 | with the fix |
|---|---|---|---|
| 5 ms | 1.16, 1.14, 1.15 | 1.58, 1.48, 1.58 | 1.28, 1.28, 1.20 |
| 10 ms | 1.01, 1.00, 1.04 | 1.22, 1.27, 1.23 | 1.00, 1.03, 1.04 |
| 100 ms | 0.83, 0.79, 0.80 | 0.75, 0.75, 0.78 | 0.75, 0.78, 0.78 |
| the default, with 12 MB among 24 and 5% loss | 1.71, 1.70, 1.74 | 1.64, 1.46, 1.48 | 1.64, 1.46, 1.48 |

**Test.** `faults/a-stalled-proposer-behind-a-shallow-queue.toml`. The checker times only its last block, whose proposer is no longer paused and still expects stalls. On real processes, `tests/bugs/stalls/stall.py shallow-queue.toml 40 80`.

**Cost.** One block in a minute still finds the shallow queue out, so a router that holds 5 ms costs up to 12% more than with 2fc3de4f.
