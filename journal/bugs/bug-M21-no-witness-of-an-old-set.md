# M21: a restarted proposer could never publish its block again

**Found by** a tester.

**How it showed.** The other validators of a slot's set had all left. After a restart the proposer was ready, but the same bytes for that slot gave `catching_up` for good.

**Cause.** `Sync::may_sign` wanted a witness of the slot's own set before it looked at whether the slot was signed already, and nobody was asked for a set that is over.

**Fix.** A slot that is signed is in no doubt: the same header is made again. It is enough that the node has caught up.

**Tests,** in `swarm/tests/signing.rs`: `a_restarted_node_may_publish_its_block_again_though_the_rest_of_that_set_has_left`.

**Cost.** None.
