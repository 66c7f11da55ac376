# C212: a long log of bulletins was never passed on

**Who found it.** The test of followers.

**How it showed.** On a chain that outran its slots, a follower on bulletins said `no_upstream` after 460 s, and stayed so.

**The cause.** A node that only passed a log on took 512 pages more than four for each retained slot. The author lists every block for ten minutes.

**The fix.** The logs that are passed on share the room that a named upstream's log has, and each keeps its 512 pages whatever the others take.

**Tests.** `a_log_that_is_passed_on_may_be_as_long_as_a_named_upstreams`, and `test_a_follower_on_bulletins_stays_ready_if_the_chain_outruns_its_slots`.

**What it cost.** Up to 50 MB more at a node that passes such logs on. A lying author can take the shared room, and the others then have the old limit.
