# W84: followers and nodes behind NAT did not hear of a set that they lacked

**Found by** the test of the fixes to validator sets.

**How it showed.** They called true certificates forged, and denied the set's headers.

**Cause.** A follower doubts only what all its upstreams name, and one that lacked the set named nothing. Behind NAT, the links held too little stake.

**Fix.** An upstream passes on the sets that it knows it lacks, and says that it may lack headers. Behind NAT, most of a node's links are enough.

**Tests.** `tests/bugs/sets/a_follower_…` and `a_node_behind_nat_…`.

**Cost.** Liars that are most of a node's links can keep it from answering.
