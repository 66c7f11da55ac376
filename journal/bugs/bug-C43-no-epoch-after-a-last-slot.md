# C43: `roster change` added no epoch after a last slot

**Found by** the test of the operator's tools.

**How it showed.** With `--add` for every entry and no changed stake, it said "Nothing changes" and exited with 0. The network halted after the last slot.

**Cause.** Any `--add` made the command ignore where epochs end.

**Fix.** An epoch is always added if the newest one names its last slot, or `--last-slot` is given.

**Tests.** `an_epoch_that_names_its_last_slot_is_added_and_followed_…` in `crates/swell/tests/cli/roster.rs`.

**Cost.** None.
