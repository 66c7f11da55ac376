# L17: a directory that was replaced under a running node was still acknowledged

**Who found it.** Two testers.

**How it showed.** A copy took the directory's place. The node went on listing a block that was only in the old one, and signed new receipts for it. After a restart the block was gone.

**The cause.** The store judged a segment by its name, and read it through its old descriptor. It looked only when a slot began.

**The fix.** A file is known by its inode and its length (`store/src/store/place.rs`, `custody/files.rs`). The store compares those before each save, supply and listing, and four times a second.
What has changed is no longer claimed, and whatever is at the path is read as at a start. Nothing is written until that directory has been locked and found to be this node's. It then gets the guard and the headers set aside from memory.

**Tests.** `crates/lab/tests/storage/place.rs`, with four ways to restore; `a_backup_that_is_restored_under_a_running_node_…` on real processes.

**What it cost.** A `stat` of each segment, at each of those times. A receipt that is repeated from memory can still be given in the quarter of a second after the change, which is no worse than one given just before it.
