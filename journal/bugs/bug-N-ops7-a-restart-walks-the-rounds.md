# N-ops7: a restart in a chain's first heights walked every round before them

**Found by** a tester.

**How it showed.** With 2^24 rounds and a first epoch above slot 0, a restarted node answered nothing for 11 to 14 s.

**Cause.** `could_have_published` went through every slot number of the last heights, and nothing ended that before the first epoch.

**Fix.** It begins at the first epoch, before which the node had no turn.

**Test.** `a_restart_in_the_first_heights_does_not_walk_the_rounds_before_them` in `crates/node/tests/nodes/chain.rs`.

**Cost.** None.
