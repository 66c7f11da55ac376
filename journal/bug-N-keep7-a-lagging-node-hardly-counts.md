# N-keep7: a node whose chain lags hardly counts any heights (narrowed)

**Who found it.** A tester, in the mend of L13.

**How it showed.** With slots of 20 ms, a node that stayed behind its peers kept each supplied block for over 43 retentions, and then refused all supplies.

**The cause.** Its frontier moves only when a peer answers, every 1.5 s, and a step counted for two heights.

**The fix.** While the node is behind, any recent word backs it, and a step counts for up to the leeway, and still no faster than time passes. Leases that begin then are two leeways longer,
since the last heights have yet to be heard of.

**Tests.** In `swarm/tests/debts.rs`: `with_short_slots_a_node_that_lags_still_counts_heights`.

**What is left.** The tester's case now refuses nothing, and levels off at 14 MB, but a block stays for 1,470 slots of 20 ms. `known_issue_n_keep7_…` shows that.
Larger steps would count heights from before the lease began. Asking peers more often while behind has not been tried.
