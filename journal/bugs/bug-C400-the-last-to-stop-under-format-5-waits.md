# C400: the last node to stop under format 5 waits 22 s after the upgrade (open)

**Found by** the test of the upgrade procedure.

**How it showed.** With told slots, four nodes stopped one after another, and started with this build. The last said `key_is_held` for 22 s.

**Likely cause,** from reading. When its last peer stops, a process gives its key back and goes on under a new name. Format 5 stores only that the newest name has stopped, and no address of a holder. So the peers' holder is an ancestor that may still be running.

**Fix.** None was tried.

**Test.** `test_the_last_to_stop_under_format_5_waits_for_no_grants` is expected to fail.
