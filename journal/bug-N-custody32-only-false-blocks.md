# N-custody32: a jump was final if the only signed blocks were of false slots

**How it showed.** By script, and in the random history of seed 701026. A node with no signed block was told a slot far ahead, and saved a block for it. After a restart it ignored the right slot,
and the next validator set that it was given deleted those of the true slots.

**Cause.** A start [knows a jump](bug-N-custody15-a-block-of-a-false-slot.md) by a gap between blocks, and there was none.

**Fix.** The slot that a start is given counts as a block, if it is before all others. And a start that finds less than a retention of blocks deletes no validator set for a retention's time.

**Test.** `a_start_that_is_given_the_slot_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** A node that is given a slot far before all its blocks begins there, as one with no blocks does.

**What is left.** A start that is given no slot still goes to the false one, and ignores the right one when that is told (`known_issue_n_custody32_…`). Its disk is that of any node that has just joined a chain.
To let the first told slot take it back would not do, since it has forgotten the earlier sets by then. A mend needs a synced record of each jump, which has not been tried.
