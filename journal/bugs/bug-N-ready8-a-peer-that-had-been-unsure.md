# N-ready8: a peer that had been unsure vouched without telling what it had left out

**How it showed.** Scripted. A peer that was behind showed seven of a node's eight headers, and said that it was unsure ([N-ready6](bug-N-ready6-a-peer-that-is-behind.md)).
It was then told the slot, and asked again on the same link. It was no longer unsure, and showed nothing, so the node could sign the eighth slot again.

**Cause.** The headers are told once on each link. Only a late read of the disk made them due again.

**Fix.** If they were told while the peer was unsure, for whatever reason, the first answer without Unsure has them again.

**Test.** `a_peer_that_was_behind_tells_the_headers_that_it_left_out_…` in `swarm/tests/readiness.rs`.

**Cost.** One more list of headers on such a link.
