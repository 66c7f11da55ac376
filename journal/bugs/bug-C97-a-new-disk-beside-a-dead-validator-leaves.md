# C97: a new disk beside a dead validator leaves readers without a verdict

**Who found it.** The test of the fixes to answers.

**How it showed.** Among four, the slots around the wipe got 503, and their readers never ended.

**The cause.** The fix of W95 asked for two thirds of intact stake.

**The fix.** It is enough that the rest could not have made a certificate, which needs a third besides its proposer. Where a doubt does last, readers are told *missing* after 5 s.

**Tests.** `one_wiped_and_one_dead_validator_of_four_can_hide_no_certificate`.

**What it cost.** Nothing.
