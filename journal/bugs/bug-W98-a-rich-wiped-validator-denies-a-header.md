# W98: a wiped validator with 70% denies a header that its peers list

**Who found it.** The test of the fixes to expiry.

**How it showed.** It held the block, and said that the slot had none.

**The cause.** Its own stake was a quorum of those that lacked the header.

**The fix.** An emptied node needs most of the other stake to lack the header too.

**Tests.** `an_emptied_validator_with_most_of_the_stake_rules_out_no_header_by_itself`.

**What it cost.** It says 503 until the offline validator returns.
