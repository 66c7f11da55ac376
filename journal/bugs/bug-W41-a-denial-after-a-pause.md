# W41: a paused node denied a block that was certified meanwhile

**Found by** the test of custody, and that in the field.

**How it showed.** On waking, it listed no block for the slot and gave 404 for the header.

**Cause.** The question was judged at the time of the protocol's last input, which was before the pause. A suspend did not advance that clock at all.

**Fix.** Questions and readiness use the present, by a clock that counts suspends. One second without a tick is a gap.

**Tests.** `a_short_pause_is_a_gap` in `crates/custody/src/tests/lists.rs`. Only the scripts show the driver's part.

**Cost.** A brief 503 after a stall of one second. A shorter pause is still not noticed.
