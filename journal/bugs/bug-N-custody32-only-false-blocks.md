# N-custody32: a jump was final if the only signed blocks were of false slots

**How it showed.** By script, and in the random history of seed 701026. A node with no signed block was told a slot far ahead, and saved a block for it. After a restart it ignored the right slot,
and the next validator set that it was given deleted those of the true slots.

**Cause.** A start [knew a jump](bug-N-custody15-a-block-of-a-false-slot.md) by a gap between blocks, and there was none.

**Fix.** At first, a start heeded a slot that it was given far before all its blocks, which it still does. A told one needed [the record of jumps](bug-N-custody15-a-block-of-a-false-slot.md).

**Tests.** `a_start_that_is_given_the_slot_…` and `a_told_slot_undoes_a_jump_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** A node that is given a slot far before all its blocks begins there, as one with no blocks does. One that has just joined heeds any slot at a restart, for a retention's running time.
