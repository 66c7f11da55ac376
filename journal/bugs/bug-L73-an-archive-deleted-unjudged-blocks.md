# L73: an archive deleted the blocks whose headers it could not judge

**Found by** the tests of stored data and of followers.

**How it showed.** An archive missed 20 slots while one upstream was down, or had left the set. It fetched and served those blocks, and deleted them after the network's retention. So it did with a block that a client had fetched.

**Cause.** Only a claim with an accepted header got the archive's term, and a follower accepted an unnamed header only from all its upstreams.

**Fix.** The term belongs to the ledger, and covers every claim of a root that has chunks. The room for unjudged blocks grows with the running time. A trusting follower accepts a header that most upstreams vouch for. [The design](../an-archives-term.md) has the bounds.

**Test.** `test_blocks_that_came_while_an_upstream_was_down_stay`, `test_blocks_of_a_restart_stay_after_an_upstream_has_left_the_set`, `test_blocks_that_a_client_has_fetched_or_supplied_stay`, and `a_block_whose_header_is_unjudged_has_the_whole_term_and_then_goes`.

**Cost.** What a lying upstream adds stays for the archive's term. Supplies at an archive stay that long too.
