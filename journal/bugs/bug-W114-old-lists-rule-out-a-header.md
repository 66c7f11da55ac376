# W114: lists from before a round rule out its header (also W113, W122)

**Who found it.** The checker of random histories.

**How it showed.** A node that had missed a proposer's name gave 404, or an older header.

**The cause.** Any list that had ever been read counted as lacking the header.

**The fix.** Only lists that are newer than the question, or than the slot's close, count.

**Tests.** `a_node_that_skips_a_round_does_not_deny_its_block`, `a_node_that_skips_a_round_gives_no_older_header_of_its_bytes`.

**What it cost.** A client's question about such a header waits for a round of lists.
