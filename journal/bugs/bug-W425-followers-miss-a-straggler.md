# W425: followers passed blocks that spread just before they expired

**Found by** the test of the clients, on real processes.

**How it showed.** A proposer was cut off for about a retention. Validators' feeds gave its blocks late. Healthy followers and an archive had no line for those that were certified within 2.5 s of their expiry.

**Cause.** Such a header is too old for the live path. A follower compares lists every 1.5 s, hop after hop, and by then its upstream had stopped listing the block.

**Fix.** A node that accepts a header in the second half of its retention, though it had caught up, sends it to its followers as `Straggler`. They judge it as a validator does, and pass it on.
At first the message only had them compare lists. One block of three cuts was still missed, since a list's expired headers are not taken.
The test of this fix also found that an upstream which had restarted since the slot sent none. And among 16, one to five validators passed such blocks in four runs of six, so a validator now tells 16 others too.

**Test.** `tests/run --bug W425`.

**What is left.** A follower on bulletins, or beside upstreams of 0.2.0, gets no such message. And a slot can expire in the one round trip.
