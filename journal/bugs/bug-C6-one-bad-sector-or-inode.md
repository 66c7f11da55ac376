# C6: one bad sector ended publishing, and one bad inode stopped the start

**How it showed.** With an unreadable sector in the guard, 0 of 30 turns were published, and no fault was shown. With one bad inode, the node exited.

**Causes.** A copy of the guard was a short write, for which the kernel first reads the page. Opening gave up at the first error.

**Fix.** The guard writes whole pages, and a reservation that fails is a fault. Only another's identity, a lock or a lack of permission stops a start. Every other step
is [tried again](bug-L1-failed-reads-delete-custody.md), and a file system that has turned read-only is still served from.

**Tests.** `a_bad_sector_anywhere_costs_only_what_it_held_and_no_turn` and `a_segment_that_cannot_be_opened_…`, in `crates/lab/tests/storage/failures.rs`.

**Cost.** A node now starts on a full or failing disk with an empty directory too, and says so only in its log and its status.
A guard whose inode is bad, or whose sector cannot be written either, signs nothing until the operator deletes it.
