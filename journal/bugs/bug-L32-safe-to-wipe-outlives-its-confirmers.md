# L32: `safe_to_wipe` stands after the confirmers' disks have died

**Who found it.** The test of leads from a review of the code.

**How it showed.** Both confirmers died with their disks. Half a minute later a new `swell drain` still succeeded.

**The cause.** A root that was handed over forgot who had confirmed it.

**The fix.** Every debt keeps its confirmers, and the drainer keeps links to them. One that is silent does not count, and one whose link ends must confirm again.

**Tests.** `a_debt_is_open_again_once_its_confirmers_have_gone`, `a_drained_node_of_a_large_set_stays_safe_to_wipe`.

**What it cost.** `safe_to_wipe` can become false again, as while a confirmer restarts.
