# W110: a follower denies the blocks that its upstream has yet to fetch

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** Both were ready, and the follower denied 16 of 24 certified blocks.

**The cause.** The upstream listed only blocks of which it had chunks.

**The fix.** It lists every header to a follower. To a validator, its coverage leaves out those slots.

**Tests.** `a_follower_hears_of_a_header_whose_block_its_upstream_lacks`.

**What it cost.** A third list in memory.
