# N-custody33: a node that kept restarting deleted no validator set

**How it showed.** A real node had a block in every twentieth slot, and was restarted before each. After 50 starts it had all 600 sets that it had been given, and each start loaded them all.

**Cause.** A start that finds [less than a retention of blocks](bug-N-custody32-only-false-blocks.md) keeps every set for a retention's time. Where blocks are few, every start finds that.

**Fix.** It does so only while it has under 512 sets.

**Test.** `restarts_do_not_keep_every_set_…` in `crates/node/tests/nodes/chain.rs`.

**Since [the record of jumps](bug-N-custody15-a-block-of-a-false-slot.md),** it is the first slot that a new node is told which keeps them, for a retention of running time. A start with 512 sets lets a jump go that has passed no block and no set.

**What is left.** If that jump was false, the sets of the false slots are then deleted as they expire, and are a [gap](bug-N-custody34-a-start-before-its-sets.md) after the restart that undoes it. Until that restart the node hears just what the one above hears.
Test: `known_issue_n_custody33_…`, which is expected to fail.

**The two histories.** In one, a new node joins a chain at slot 1,000, and is given 600 sets in 50 short runs up to slot 2,000. In the other, the chain was really at slot 900, and a 51st start says so. They are the same up to that start, and both tests make them with one function.
The first must not leave all 600 sets, and the second may need any of them. [What mends a false clock](bug-N-jumps2-a-false-clock-deletes-sets.md) does not help, since here the chain itself has gone on past the sets that are needed.

**What was tried.**

- No cap: the sets are found, but the first history leaves 610 files, and its test fails.
- To keep the oldest 256 sets and delete those that follow: the cap holds, and the set of slot 1,005 is found. But that of slot 1,505 is gone, so the gap has only moved.

Not tried: to refuse sets at the cap would stop the true chain of the first history. To pack several into a file would lower the count of files, and not what a start loads.

## Mended

No set is deleted because of the time any longer. The disk keeps the last 4,096, and a start reads only those near its slot and its custody. Others are read when a slot
needs them, from either side ([the sequence](bug-L14-a-later-epoch-hides-a-confirmed-set.md)). That replaces what is told above. It costs disk: 150 bytes for each validator of each set.

**Tests.** `a_restart_that_undoes_a_first_jump_has_all_of_600_sets` in `crates/node/tests/nodes/chain.rs`, and `the_disk_has_the_last_4096_sets_…` in `sequence.rs`.
