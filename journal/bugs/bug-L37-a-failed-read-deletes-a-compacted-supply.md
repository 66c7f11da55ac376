# L37: one failed read deleted a compacted supply

**Who found it.** The test of the disk.

**How it showed.** A pin's segment did not read for half a second at a start. The later segment with its chunks was deleted.

**Cause.** Only segments before an unread one were spared, but a compaction moves chunks past their claims.

**Fix.** Each manifest names the first segment with a claim on its root. No segment is freed while one from there on is unread. Segments of earlier formats wait for all.

**Tests.** `chunks_that_were_copied_past_their_pin_stay_while_it_is_unread`.

**Cost.** A few bytes in each manifest, and more disk beside an unread file.
