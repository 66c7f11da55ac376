# N-tool8: `swell doctor` passed a node that might not open its guard

**Found by** a tester of the operator's tools.

**How it showed.** After a restore by root, `guard` was root's. The doctor exited with 0, and the node did not start. It was silent too about
custody and sets that were root's, which a node cannot read.

**Cause.** It opened only the file `identity`.

**Fix.** It opens the guard, `aside`, each segment and each set as the node would, and fails with the name of the first that is forbidden.

**Test.** `a_check_names_a_file_that_the_node_may_not_open` in `crates/lab/tests/storage/failures.rs`.

**Cost.** None.
