# W18: one liar outweighed an honest peer that was ahead

**Found by** a tester.

**How it showed.** A wiped validator's chain began again from an old slot. Of four, one was paused, one said that it was far ahead, and a liar agreed with the node. It was ready, and signed an old slot again.

**Cause.** `Witnesses::contest` counted the node's own stake for its slot, although that slot was what was in doubt.

**Fix.** If any contact is ahead, those that agree must hold over a third of the stake, so that one of them is honest. In a large network they must be more than those ahead. The honest peer's trace now shows the slot too ([W16](bug-W16-a-warning-named-no-slots.md)).

**Tests,** in `swarm/tests/signing.rs`: `a_liar_and_the_node_itself_do_not_outweigh_an_honest_peer_that_is_ahead`.

**Cost.** A starting node waits while some peer is ahead, and those that are ahead or away hold over a third between them, unless over a third agree with it.
