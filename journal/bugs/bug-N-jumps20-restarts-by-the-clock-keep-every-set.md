# N-jumps20: a node by the clock that keeps restarting deletes no validator set

**How it showed.** By reading. In the test, a node that retains 100 slots runs four times for 95, and is given a set for each slot. All 380 stay.

**Cause.** A clock's word counts for sets once it has lasted a retention of running time, and that time is counted in one process. Blocks have leases that go on across restarts, and sets have none.

**Tried.** Two mends were run, both in `Retention::delete`. In each, a process that has not yet run for a retention takes the clock's word for sets. Those of blocks with a lease, and [the last ones](bug-N-jumps2-a-false-clock-deletes-sets.md), are spared as before.

1. It always does.
2. It does only while it holds over 256 expired sets, which is a cap like that of [told slots](bug-N-custody33-restarts-keep-every-set.md). That one's 512 is more than the test has.

With either, the expected failure passed, and so did the node's other `chain::`, `unread::` and `epochs` tests of that time. But each loses sets that are needed.
A node with no blocks has 280 sets, one for each slot, and the last 30 have 1,000 validators. It starts once with a clock far ahead, and is given one more set. Of the last 100, whose slots are retained or to come, 27 were left with either mend. Without one, all stay.
The first mend needs no pile for that: of 31 such sets it left 27. To lose them by one wrong start is worse than a slow start, so neither was kept. `a_short_run_with_a_false_clock_…` now guards against it.

**Not tried.** A sound mend would keep the running time for sets on the disk, which changes what is stored. The file `ages` will not do as it is: it counts for files of custody, and not at all while a node has no block.

**Test.** `known_issue_n_jumps20_…` in `crates/node/tests/nodes/chain.rs`, which is expected to fail.

## Mended

No set is deleted because of the time any longer. The disk keeps the last 4,096, and a start reads only those near its slot and its custody. Others are read when a slot
needs them, from either side ([the sequence](bug-L14-a-later-epoch-hides-a-confirmed-set.md)). That replaces what is told above. It costs disk: 150 bytes for each validator of each set.

**Tests.** `a_node_by_the_clock_that_keeps_restarting_reads_few_sets_and_takes_new_keys` in `crates/node/tests/nodes/chain.rs`, and `the_disk_has_the_last_4096_sets_…` in `sequence.rs`.
