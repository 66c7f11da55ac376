# C81: a standby ignores its upload ceiling

**Who found it.** The test of the fixes to drains.

**How it showed.** With `max_up_mbps` at 2, a standby gave 8 MB to each of three peers in 3.8 s.

**The cause.** Its chunks do not pass through the live path, which applies the ceiling.

**The fix.** Requests wait in one queue, and are read as the ceiling allows.

**Tests.** `a_standby_shares_its_upload_ceiling_among_its_peers`.

**What it cost.** Pulls from a standby that has a ceiling are slower.
