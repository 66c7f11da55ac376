# W196: a proposer whose root never reached its disk says that it had no block

**Found by** the fourth test of the record.

**How it showed.** The disk failed during a stream, which was finished in a partition with one other validator. The proposer restarted on the other side, where a reader was told *abandoned*. The block was later certified.

**Cause.** `Guard::record` does not sync the root, and only warns if the write fails. `Keeper::has_broken_off` takes a reservation with no root for proof that nothing was signed. By reading, a power cut just after a publish does the same.

**Fix.** Only a stream's slot can count as broken off. The guard syncs a mark when the stream opens, and syncs the root over it before the block is signed.

**Test.** `only_a_stream_that_has_signed_no_root_…` in `crates/lab/tests/storage/guard.rs`, and its script.

**Cost.** One more sync at each end of a stream. A plain publish that a crash interrupts ends with *missing*.
