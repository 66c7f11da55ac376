# N-seat1: an upgrade on an unread guard covered the traces of an earlier release

**Found by** a tester.

**How it showed.** A node went back to `1192605`, and signed a late round that only an absent peer saw. Its guard became unreadable, and it was upgraded. The operator deleted the guard, as the status advised, and the node signed that round again.

**Cause.** Only the reading of the guard asked whether [`rounds` was stale](bug-N-vow3-an-earlier-release-may-leave-no-trace.md). Meanwhile the process wrote `slots` and a segment of its own, so the next one saw no sign of that release.

**Fix.** That is asked before the directory is opened for writing, whatever the guard is like.

**Test.** `nor_does_it_if_the_guard_was_unread_while_this_release_saved_blocks_again`, in the lab's `storage/place.rs`.

**Cost.** After an upgrade with rounds, nothing is saved for as long as that file cannot be deleted. Before, nothing was signed.
