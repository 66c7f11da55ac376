# K41: an earlier folder of records overrides `guard_dir` (open)

**Found by** the test of stalls, on real processes.

**How it showed.** A follower beside upstreams of 0.2.0 had made its folder of records beside its key. It went on using that after `guard_dir` was set. Once that folder was read-only or lost, a wipe lost later supplies.

**Cause.** `Places::folder` picks the first folder that exists, and only that is read or written.

**Not fixed.** It should write to the named folder and read them all. A record has its time left and not its end, so one in a folder that cannot be emptied would return at every start. That has not been tried.

**Test.** `test_guard_dir_is_heeded_after_a_supply_without_it`, expected to fail.
