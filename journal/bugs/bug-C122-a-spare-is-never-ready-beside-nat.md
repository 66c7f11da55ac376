# C122: a spare is never ready if half of the validators are behind NAT

**Found by** the third test of the operator's tools.

**How it showed.** It had taken over and signed, but stayed unready and gave no header.

**Cause.** Those behind NAT dial the roster's address, which is not the spare's. Only a node with no address in the roster could rely on its links.

**Fix.** So can one to which nobody behind NAT has linked in its first 7 s, while its links are no quorum. It tells its peers that it is partitioned, so that two such nodes cannot vouch for each other.

**Test.** Its script, and `a_node_that_validators_behind_nat_cannot_reach_relies_on_its_links`.

**Cost.** Such a spare is ready 7 s after its first link.
