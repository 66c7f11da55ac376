# M125: a stalled proposer overruns a shallow queue (open)

**Found by** the test of stalls, on real processes with emulated links.

**How it showed.** Behind a policer or a queue of 5 to 10 ms, a proposer that was often stopped was slower than aa34c246 in nine pairs of nine, by 5 to 50% in eight. In the ninth its blocks took 3.6 s and then up to 8.5 s. The cap held.

**Cause,** not bisected. [M122's fix](bug-M122-a-stalled-proposers-uplink-idles.md) queues up to 60 ms of seeds, and such a router drops them.

**Not fixed.** That fix stays, since a stalled proposer made blocks late at full size, and this takes a shallow queue as well. The longer queue should end once the uplink loses seeds.

**Test.** `tests/bugs/stalls/stall.py shallow-queue.toml 40 80`, which CI does not run.
