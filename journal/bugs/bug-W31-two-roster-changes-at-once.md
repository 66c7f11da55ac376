# W31: of two `roster change` at once, one was lost

**Found by** a tester.

**How it showed.** Both exited with 0, and one of the two removed validators was still in the newest epoch, in 30 of 40 tries.

**Cause.** The command read and replaced the file with no lock.

**Fix.** `roster change` locks the file first, and again if that has been replaced meanwhile. The second then changes what the first has written.

**Test.** `changes_of_the_roster_at_once_all_count` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
