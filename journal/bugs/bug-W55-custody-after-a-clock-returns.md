# W55: `/custody` is empty after a clock has gone back and is put right

**Who found it.** The test of custody.

**How it showed.** Seconds after confirming a block, all four nodes listed no chunk of it.

**The cause.** A leap was measured from the process's first slot, so a step back and a step forward cancelled.

**The fix.** A leap is measured from every sample of the last retention.

**Tests.** `custody_is_listed_after_a_clock_has_gone_back_and_is_put_right`.

**What it cost.** Nothing.
