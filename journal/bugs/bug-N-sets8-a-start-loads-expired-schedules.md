# N-sets8: a start loaded long expired schedules

**Found by** a tester.

**How it showed.** After 120 epochs of 432,000 listed turns, a node that ran in 60 MB started with over 600 MB. It came with keeping expired sets.

**Cause.** The sets that a start reads to spare were bounded by their seats alone.

**Fix.** Listed turns count too, and a node that only guesses its slot reads no more than that ahead.

**Test.** `a_start_that_guesses_its_slot_neither_loads_nor_counts_long_expired_sets` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** None.
