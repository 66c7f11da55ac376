# W20: a node with a slow clock forgot that it was behind as each slot began

**Found by** a tester.

**How it showed.** With a clock 18 s slow, a node was ready, said *missing* and signed for the first 1.7 s of each of its slots.

**Cause.** The slot that a peer had named was compared with the node's slot now. The one went on, and the other did not.

**Fix.** By the clock, a word gains each slot that begins here, though no faster than time passes, so that putting the clock right ends the lead. *Expired* still goes by what was said.
A word that is ahead only because the node's own clock has stepped back proves nothing, and is asked for again. Meanwhile it keeps the node from signing and from saying *missing*.

**Tests,** in `swarm/tests/signing.rs`: `a_node_whose_clock_is_slow_stays_behind_as_each_slot_begins_and_not_once_that_is_put_right` and `words_from_before_its_clock_stepped_back_make_nothing_expired_or_missing`.

**Cost.** A node whose clock is slow by between two and three slots may count as behind for a little longer in each.
