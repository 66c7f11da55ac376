# K41: an earlier folder of records overrides `guard_dir`

**Found by** the test of stalls, on real processes.

**How it showed.** A follower beside upstreams of 0.2.0 had made its folder of records beside its key. It went on using that after `guard_dir` was set. Once that folder was read-only or lost, a wipe lost later supplies.

**Cause.** `Places::folder` picked the first folder that existed, and only that was read or written.

**Fix.** The folder is chosen like a second guard file, and the store's `ApartLog` reads all others and copies their records. A record has its time left and not its end, so one in a read-only folder would return at every start. The written folder therefore gets a mark, named after a hash of the copied records.

**Test.** `tests/run --bug K41`, and `an_earlier_folders_records_are_copied_once_and_then_end`.
