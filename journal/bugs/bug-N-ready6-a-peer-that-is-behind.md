# N-ready6: a peer that was behind left out a node's last headers, and vouched

**How it showed.** Scripted. A peer had eight of a node's headers beyond its own live slots, as after a start with its clock behind, or before it is told the slot. It showed the first seven, and vouched.

**Cause.** Headers ahead were taken to be of a false future, where only the nearest matter.

**Fix.** A peer that leaves some out says that it is unsure.

**Test.** `a_peer_that_has_more_of_a_nodes_headers_ahead_…` in `swarm/tests/readiness.rs`.

**Cost.** If over a third of the stake holds eight blocks that a node did sign in a false future, that node withholds the slots of each start until those slots come.
