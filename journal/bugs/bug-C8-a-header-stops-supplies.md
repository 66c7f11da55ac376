# C8: one header without data kept every chain from being asked for an old block

**How it showed.** A proposer signed an expired root for its own slot, and sent next to none of it. A validator that needed the block got `expired` after
30 s, and no chain was asked.

**Cause.** `wanted` was raised only for a root with no header, for validators and for followers.

**Fix.** It is raised whenever the node has neither the block nor k chunks of it. A validator gets the headers as before. The budget of 16 roots a second is now
by the clock: it was for each pass of housekeeping, which naming a proposer brings forward, and 52 a second were seen.

**Tests.** `the_chain_is_asked_for_a_block_of_which_the_node_has_only_a_header_or_a_part`, and `the_chain_hears_of_no_more_roots_for_naming_this_node_often`.

**Cost.** A chain also hears of recent blocks that its node has yet to get. It looks in its store, and finds nothing.

**A second reader** read it against loans, followers and a liar's header of the current height, and found no way to keep the chain from being asked.
