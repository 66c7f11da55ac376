# N-keep7: a node whose chain lags hardly counts any heights

**Who found it.** A tester, in the mend of L13.

**How it showed.** With slots of 20 ms, a node that stayed behind its peers kept each supplied block for over 43 retentions, and then refused all supplies.

**The cause.** Its frontier moves only when a peer answers, every 1.5 s, and a step counted for two heights.

**The fix.** While the node lags, a step counts for up to the leeway, and still no faster than time passes. Leases that begin then are two leeways longer,
since the last heights have yet to be heard of. It also asks its peers three times in a leeway, and 16 times a second at most.

**Test.** `with_short_slots_a_node_that_lags_deletes_in_time`, in `swarm/tests/debts.rs`.

**What it cost.** Those questions. In the tester's case a block now stays for 200 slots.
