# N-sets7: a restarted node took long expired sets for future ones

**Found by** a tester.

**How it showed.** With told slots and no block on its disk, a node refused its chain's next set with `too_many_epochs` until it had been told the slot. It came with keeping expired sets.

**Cause.** Such a start guesses slot 0, and counted the sets that follow its guess.

**Fix.** Until the chain speaks, it counts from the last told slot that the file `slots` has.

**Test.** `a_start_that_guesses_its_slot_neither_loads_nor_counts_long_expired_sets` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** If that file is lost too, the slot must be told first.
