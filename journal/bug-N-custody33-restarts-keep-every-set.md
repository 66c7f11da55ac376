# N-custody33: a node that kept restarting deleted no validator set

**How it showed.** A real node had a block in every twentieth slot, and was restarted before each. After 50 starts it had all 600 sets that it had been given, and each start loaded them all.

**Cause.** A start that finds [less than a retention of blocks](bug-N-custody32-only-false-blocks.md) keeps every set for a retention's time. Where blocks are few, every start finds that.

**Fix.** It does so only while it has under 512 sets.

**Test.** `restarts_do_not_keep_every_set_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** A node with that many, whose only signed blocks are of false slots, can lose the true slots' sets as it did before N-custody32. One that keeps restarting may still keep some 512.
