# W71: a repeated publish was out of turn after a restart

**Found by** the test of clients.

**How it showed.** The same bytes for the node's own signed slot got 403 `out_of_turn`.

**Cause.** A restart forgets the proposers that the chain has named.

**Fix.** The node's own header shows that the slot was named for it.

**Tests.** `a_block_can_be_published_again_after_a_restart_…` in `crates/node/tests/nodes/signing.rs`.

**Cost.** None.
