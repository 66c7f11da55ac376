# N-custody19: a lease could begin at the time from before a pause

**How it showed.** In a random history, which skips time, a supplied block was deleted after 48 slots. On one core that seed failed in 62 runs of 120, and in none of 60 with the fix.
A real node would have to be paused among its errands.

**Cause.** The network thread read the clock once for up to 256 errands.

**Fix.** It reads it for each.

**Test.** `an_errand_that_follows_a_pause_…` in `crates/node/src/driver/mod.rs`, which always fails without the fix. The history is `SWELL_MODEL_SEEDS=212..213` in `crates/lab/tests/storage/model.rs`, on one core.

**Cost.** One reading of the clock for each errand.
