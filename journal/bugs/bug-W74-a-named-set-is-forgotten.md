# W74: a node forgot or ignored a set that its peers had named

**Found by** the record of clients' requests.

**How it showed.** Two of five validators had a later set. A third was ready, and denied that set's blocks. When one of the two was killed, it also made a certificate that the true set refuses.

**Cause.** The later set was worked out from the setups of linked peers alone. Readiness and headers did not ask about it.

**Fix.** `UnknownSets` owns past and later sets alike, and a peer's word outlasts its link. `Driver::lacks_set` asks it, so readiness, signing and every denial do.

**Tests.** `a_node_that_has_heard_of_a_later_set_…` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** If over a third of the stake is given a wrong set, the others are not ready until those nodes return without it.
