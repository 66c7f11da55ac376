# W34: a node that missed a named round says that it had no block

**Who found it.** The tests of operators, signing, proposers and streams.

**How it showed.** After one restart, a ready node gave an empty list, no header, no certificate and *abandoned* for a certified block that it held.

**The cause.** Repair kept the block as a copy, and only published claims counted as blocks.

**The fix.** A header that over a third of the stake lists is accepted. One that fewer list gets "ask again", until a quorum has shown lists without it. See [the design](../one-expiry-and-accepted-headers.md).

**Tests.** `a_block_of_a_nodes_downtime_has_its_header_and_receipt_there` and `a_header_that_too_few_can_vouch_for_is_not_denied`.

**What it cost.** A liar can hold the list of an unnamed past slot at "ask again" while no quorum of others is up, and so can one of several upstreams.
