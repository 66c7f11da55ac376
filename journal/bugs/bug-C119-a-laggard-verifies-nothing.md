# C119: a node that missed an epoch's end verified no certificate of its own set

**Found by** the test of clients and connectors.

**How it showed.** A chain that advances on verified certificates never caught up, though each set named its last slot.

**Cause.** Verifying had the conditions of certifying, under which a node that is behind trusts only its peers' present set.

**Fix.** A set that names its last slot verifies unless the node is outvoted.

**Test.** `a_node_that_is_behind_verifies_by_a_set_that_names_its_last_slot`.

**Cost.** None.
