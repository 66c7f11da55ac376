# W116: a follower calls a round abandoned that its upstream skipped

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** Its reader was told *abandoned* of a certified block.

**The cause.** The upstream ended its list as complete while it could not judge that header.

**The fix.** Its coverage leaves out that slot, and it settles such headers unasked while it has followers.

**Tests.** `a_follower_closes_no_round_without_the_block_that_its_upstream_has_skipped`.

**What it cost.** A comparison with every link for each skipped round.
