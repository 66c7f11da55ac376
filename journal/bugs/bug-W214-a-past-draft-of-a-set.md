# W214: a node judged past slots by a draft of their validator set

**Found by** the test of the operator's tools.

**How it showed.** One node had taken a draft for slots 10 to 19. Once a common set began, it was ready, called true certificates of those slots forged, and listed no block for them.

**Cause.** Peers compared fingerprints only of the current and coming sets. Of past sets, only one that the node lacked raised a doubt.

**Fix.** Peers tell the fingerprints of their retained past sets, in a new message. A node doubts a set of its own if an honest peer has another there. It also doubts one that an honest peer lacks, unless over a third has it: otherwise two wiped nodes of four would make the others doubt a true set.

**Test.** `test_a_past_draft_is_not_taken_for_the_networks_set`, `a_past_set_is_in_doubt_only_at_the_node_whose_peers_did_not_go_by_it`.

**Cost.** One message on a new link for each 64 past sets, and four at most. A draft that 256 sets have followed is not noticed. Peers of the last release send no fingerprints, so beside them a restarted node notices only a draft whose first slot is its own.
