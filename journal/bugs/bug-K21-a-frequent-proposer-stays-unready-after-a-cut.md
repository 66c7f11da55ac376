# K21: a frequent proposer stays unready after a cut

**Found by** the script of M18, which could not set its case up in two runs of three.

**How it showed.** Among 60 with 18 down, a validator that proposed every third second had under 30 of its 41 links 50 s after a cut, and was not ready. At 2e02cc78 it was ready after 20 s, in one run.

**Cause.** A capped node has two dials under way at most, and one to a dead peer lasts 2 s. After a cut all peers seem down. The overlay's retries, its search for providers and custody each chose among them in an order of their own.
So 30 dials went to the 18 dead before the last live peer had one. Readiness now needs the lists of nearly all live peers.

**Fix.** While dials are scarce, all dials to peers that seem down wait in one queue (`links/redials.rs`). A failure puts a peer back only if other peers answered meanwhile. The links are back in 7 s, and the node is ready in 15 s.

**Tests.** `after_a_cut_a_capped_node_dials_the_peers_that_it_lost_…`, and the script.

**Cost.** A capped node may dial a peer that has long been down up to 30 s after others that seem down. A peer that restarts dials by itself.
