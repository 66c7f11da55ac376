# N-custody14: with the default retention, a false jump deleted a slow chain's blocks

**How it showed.** In a random history, a chain told its slots more slowly than `slot_duration`, and then one far ahead. A block that was 92 slots old was deleted for good.

**Cause.** A [jump](bug-L8-a-fast-chain-shortens-custody.md) kept files only where `retained_slots` was given, since leases were thought to do that otherwise. But a lease counts time, and on a slow chain it ends before the block's slot expires.

**Fix.** Every jump of told slots keeps them.

**Test.** `a_restart_undoes_a_jump_by_default_too_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** With the default retention too, a node that catches up by a jump keeps its expired files for a retention's time and an eighth.
