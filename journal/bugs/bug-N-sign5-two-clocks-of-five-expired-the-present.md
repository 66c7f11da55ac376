# N-sign5: two clocks of five made a third node call the current slot expired

**Found by** a tester.

**How it showed.** The clocks of two equal validators of five leapt by an hour. A node whose own was right said *expired* of the current slot, for as long as they were wrong.

**Cause.** A slot that over a third of the stake has reached is taken as reached, since one of them is honest. But an honest node can have a wrong clock, and the word of the others was not weighed.

**Fix.** By the clock, those ahead expire nothing while others with over a third of the stake are not ahead. One of those is honest too, so the node cannot tell, and says `catching_up`. Its followers are told no later slot than its own.
It is still behind, and signs nothing. Told slots are left as they were: where most nodes replay their chain, they need the word of the rest to get past an old block.

**Test.** `nor_can_over_a_third_while_as_many_others_have_this_nodes_time`, in `swarm/tests/readiness.rs`.

**Cost.** If the slow clocks are the wrong ones, and others with over a third of the stake have them too, the node says `catching_up` of an old block until one side is put right.

**What is left.** Two clocks of four look just like one liar beside a node whose own is slow, which must say *expired*. The promise assumes that clocks agree.
