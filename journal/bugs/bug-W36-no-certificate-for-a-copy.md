# W36: a fast chain's block of a node's downtime has no certificate

**Who found it.** The test of custody.

**How it showed.** A node that came back 120 fast slots later held the block, denied its header in that slot, and signed no share.

**The cause.** A block of an expired slot is kept as a copy, and only published claims were listed or signed for.

**The fix.** A copy stores whether its header is accepted. `Lease::header` and `Entry::accepted` decide for every kind of claim.

**Tests.** `a_block_of_a_nodes_downtime_has_its_header_and_receipt_there`.

**What it cost.** One byte in each copied claim.
