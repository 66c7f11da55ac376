# L1: reads that failed at a start deleted custody

**How it showed.** A drive refused reads for 0.3 s while a node started, and the node deleted 20 of 20 certified blocks, with no log line.
The same mistake dropped validator sets, truncated one that was given again, and let a wrong key take over a directory and prune it.

**Cause.** `Seal::read` and `salvage` gave "nothing there" for an error. A segment with no batches counted as expired.

**Fix.** A read has three outcomes: intact, damaged and unread.

- A scan keeps the pages that it could not read and that no batch covers. A segment that has any is never pruned. Blocks that are found
  later go to the protocol before a prune can drop them.
- Until the identity has been read, or something with the node's own seal has been found, the store's `Disk` refuses to make or delete files.
- A set that is unread holds back later ones, and in its slots the node does not sign. Given again, it goes to a spare file.
- Whatever is unread is a fault, and is tried again every second on a thread of its own. Meanwhile nothing is called missing.

**Tests.** `crates/lab/tests/storage/failures.rs` fails every read, write and sync of a start, a signature, a save and a prune in turn.
`crates/node/tests/nodes/unread.rs` does the same to whole nodes. `format.rs` opens a directory that 702784d wrote.

**Cost.** While a segment is unread, a get that finds nothing gives 503, for two retentions and 20 minutes at least. A file that can never be read
stays, as a fault, until the operator deletes it. A wrong key that can read nothing at its start runs, writing nothing, until it can, and then exits.

**Not chosen.** Deleting an unread segment after a retention: nothing says what is in it, and damage bounds what stays.

**A second reader** lost or deleted the identity, and a wrong key then took the directory over. Now a guard that is whole and has another seal stops the start
(`another_keys_directory_is_left_alone_though_its_identity_is_lost`).
The wait for unread files counted heights as fast as a chain replayed them, so with a retention of over 20 minutes it could end before a lease. It now counts them as a lease does.
Segments that had been deleted by hand were closed under the index's lock, which the network thread takes; they are now closed outside it.
Each of the two lines that spare a block that is found late was taken out in turn, and `a_segment_that_cannot_be_opened_…` failed for each.

**A third reader** found four more ways, each of which has a test in `failures.rs` or `unread.rs`.

- With the guard lost as well, a wrong key took the directory over. Custody is sealed too, and each manifest is there twice, so one search for a seal now serves for the guard and for
  every segment. It reads each page of another's directory before it refuses.
- That search took a failed read for "nothing there", and so one failed read let a wrong key in. It now has the three outcomes too.
- A directory with custody, and with no identity and no guard, passed for new, and its owner could sign any slot again. It now counts as used.
- If the identity was deleted while the guard was unread, the guard was taken for lost and overwritten. It is now left to be read.

The wait for unread files missed every height that came a moment early, and so could last twice as long (`heights_that_come_a_little_early_or_late_are_all_counted`).
