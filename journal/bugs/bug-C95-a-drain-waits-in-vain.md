# C95: a drain waited though peers would keep its blocks as long

**Who found it.** The test of the fixes of losses.

**How it showed.** It timed out after the retention was lowered and put back, or was raised from the default. The first fix of L55 caused that.

**Cause.** That fix moved a term's slot on, and did not say by how much. It also refused any time at a peer that promises none.

**Fix.** A term has its true slot, and states its retention. A peer takes on as much time as it keeps any pin for. A node that is outvoted on its settings needs only a quorum's lists.

**Tests.** `peers_that_would_keep_a_block_for_its_whole_term_confirm_it`, `the_first_node_to_lower_its_retention_can_be_drained`.

**Cost.** None.
