# S510: a stopped node's guard volume inherits marks if the next start sees no stop

**Found by** the last test of the fixes to signing, on real processes.

**How it showed.** A node stopped, and its guard volume was snapshotted. It started on an emptied or restored data directory, signed while cut off, and crashed. With the snapshot and an empty directory it signed that slot again.

**Cause.** Only a start that read the stop in its data directory gave the second file a new name, so the snapshot's name stayed good.

**Fix.** The stop itself takes the name away, on the guard's own volume.

**Test.** `tests/run --bug S510`.

**Cost.** After a clean stop, an emptied directory gets its told slot only by the release, which a peer must have heard.
