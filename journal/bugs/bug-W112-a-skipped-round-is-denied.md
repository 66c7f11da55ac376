# W112: a validator that skips a round denies its block

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** `/header` and `/certificate` gave 404 for 13 s.

**The cause.** The header of a live slot was never in doubt.

**The fix.** It is, and a question about it has lists read at once.

**Tests.** `a_node_that_skips_a_round_does_not_deny_its_block`.

**What it cost.** A client's question about such a header waits for a round of lists.
