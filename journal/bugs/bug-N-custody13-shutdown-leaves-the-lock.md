# N-custody13: `shutdown` could return while the directory was still locked

**How it showed.** In about one random history in a hundred, a start just after `shutdown` failed with `InUse`. Any test that restarts a node could have failed so.

**Cause.** The network thread waited until nobody held the store. A worker that was the last to hold it was then still closing its files, and the lock goes last.

**Fix.** The network thread is the last to hold it.

**Test.** `the_directory_is_free_after_a_shutdown_…` in `crates/node/tests/nodes/overload.rs`.

**Cost.** None.
