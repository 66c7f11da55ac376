# W19: a node that every peer contradicted was ready

**Found by** a tester.

**How it showed.** A wiped node whose peers all went by another set was ready after 3 s, and called a certified block missing. So was one whose slow clock was in an old set, though all its peers said that they were far ahead.

**Cause.** With a clock, `has_heard_enough` skipped the test of the set along with that of the slot. Words on the slot were weighed only by the set of the node's own slot, and a node that was alone in that set waited for nobody.

**Fix.** Some peer must agree on the set, and those that do not must not outweigh the rest. By the clock, two thirds of a later set can show that it has begun, [unless the current one says otherwise](bug-N-sets3-joiners-halted-the-set-before.md).
A node that is alone in its set, and knows of a later one, hears that set's validators first, or waits 3 s.

**Tests,** in `swarm/tests/signing.rs`: `a_clock_is_no_second_opinion_on_the_set` and `a_node_whose_clock_is_in_an_old_set_learns_from_the_present_one_that_it_is_behind`.

**Cost.** Such a lone validator begins up to 3 s later.
