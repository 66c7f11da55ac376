# M23: missed blocks wait behind later ones until they expire

**Who found it.** The test of stress.

**How it showed.** At 65% load, a validator that had been down for 7 s never got half of the blocks that it had missed. Its live blocks stayed 3 s late.

**The cause.** The downlink was shared in the order of memory. It was also full of surplus, for [three more reasons](../catching-up-under-load.md).

**The fix.** Old blocks share the downlink in the order of asking. Proposers heed a slow downlink though most others are unknown, and seed no more for a node that has a backlog. Missed blocks are stopped at all lane-mates. A request that is called off returns its tokens.

**Tests.** `the_block_that_was_asked_for_first_…`, `a_slow_downlink_bounds_the_likely_pace_…`, `a_quota_is_raised_for_a_monitor_…`, `a_block_that_was_missed_is_stopped_…` and `a_request_that_is_called_off_…`.

**What it cost.** Liars can now bring quotas on while most downlinks are unknown, as they already could once most were known. A node that returns sends one Stop to each lane-mate for each missed live block.
