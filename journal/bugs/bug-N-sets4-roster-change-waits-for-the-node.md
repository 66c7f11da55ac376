# N-sets4: `roster change` hung if the roster was in a running node's data directory

**Found by** a tester.

**How it showed.** The command waited for good, and said nothing. It came with the fix of [W31](bug-W31-two-roster-changes-at-once.md).

**Cause.** It locked the roster's folder, and a node holds a lock on its data directory.

**Fix.** It locks the file, and then checks that the name still leads to that.

**Test.** `a_roster_in_a_running_nodes_data_directory_can_be_changed` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
