# M45: a follower that falls behind completes few blocks

**Found by** a test of [backlogs](../backlogs-under-load.md) on real nodes.

**How it showed.** A follower's upstreams could spare a little less than live blocks needed, and its client asked for 30 old blocks. In 30 s it received 9.5 MB and completed 2 MB, with at most two live blocks. With no old blocks it completed 21 live ones.

**Cause.** A trace showed each live block stop at half of its chunks, when it left the upstream's memory. An upstream kept one read of the disk for each follower.
An old block had the next turn whenever that was used up, since later live blocks had been sent from memory meanwhile. So no live block was ever read.

**Fix.** A follower's live blocks and its old ones each have a read (`serving/reader.rs`). The same run completes 7.6 of 9.7 MB, with 16 live blocks and 4 old ones.

**Tests.** `a_live_block_that_has_left_memory_still_goes_before_later_ones_…`, and the script.

**Cost.** Up to 512 kB more memory for each follower that is behind.
