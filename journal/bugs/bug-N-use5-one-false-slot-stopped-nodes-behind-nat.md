# N-use5: one validator with a false slot stopped every validator behind NAT

**Found by** a tester. It came with the fix for W18.

**How it showed.** Four of seven were behind NAT, and one of the others was told a slot far ahead. The four were not ready, and lost every turn while that lasted.

**Cause.** Such a node never hears two thirds, so it is never vouched for. Since W18, any peer that was ahead then stopped it unless over a third of the stake agreed with it, and it could hear only two sevenths.

**Fix.** A peer that is ahead is a danger because it may have pruned a header that it cannot show. That is not so if it told the node's headers before it was ahead, or shows a span from before the node's present slot.
It is then enough that those who agree outweigh those that are ahead. The node still withholds every slot of any span, and is no witness for itself.

**Tests,** in `swarm/tests/signing.rs`: `one_peer_with_a_false_slot_does_not_stop_a_node_behind_nat`, and the one after it.

**What is left.** A node that starts while such a peer is ahead still waits if that shows no such span, or says that it is unsure, or weighs as much as all that agree. That is X5: over a third of the stake is out of its reach.
