# C118: a chain that replayed expired slots could not supply their blocks

**Found by** the test of clients and embedders.

**How it showed.** Its node said `catching_up` to every supply until it had its peers' set, so the chain never caught up. A validator that had left and rejoined said `left_set`.

**Cause.** The fix of K17 refused wherever the node lacked the set in force, since that may have left it out.

**Fix.** Such a node asks its peers whether it is in their set, and takes supplies once over a third of the stake says so. `keeper/admission.rs` has the whole rule.

**Test.** `a_validator_that_replays_takes_supplies_if_its_peers_have_it_in_their_set`.

**Cost.** Two small messages a second on each link, while a node lacks a set.
