# W196: a proposer whose root never reached its disk says that it had no block (open)

**Found by** the fourth test of the record.

**How it showed.** The disk failed during a stream, which was finished in a partition with one other validator. The proposer restarted on the other side, where a reader was told *abandoned*. The block was later certified.

**Cause.** `Guard::record` does not sync the root, and only warns if the write fails. `Keeper::has_broken_off` takes a reservation with no root for proof that nothing was signed. By reading, a power cut just after a publish does the same.

**Test.** `tests/bugs/ledgers/a_proposer_whose_root_never_reached_its_disk_says_that_it_had_no_block.py`, which is expected to fail.
