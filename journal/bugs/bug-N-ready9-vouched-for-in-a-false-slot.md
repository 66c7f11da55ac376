# N-ready9: a node stayed vouched for by peers that had shared its false slot

**How it showed.** Scripted. A node started with its clock ahead, and so did a peer, which answered without the header. The node's clock was put right, and it was free to sign that slot again.

**Cause.** A peer is ahead only by the asker's own slot, and an epoch that had been vouched for stayed so.

**Fix.** If the node goes back so far that the slot in which it was vouched for is beyond its live slots, the answers are weighed again. Peers that were ahead are then asked again ([N-ready7](bug-N-ready7-a-peer-that-had-been-ahead.md)).

**Test.** `a_node_that_was_vouched_for_in_a_false_slot_…` in `swarm/tests/readiness.rs`.

**Cost.** None if the peers' slots were right: their answers count at once.
