# O76: a node that was away refused the 17th set that had begun

**Who found it.** The test of the clients.

**How it showed.** Given every set of the retained slots before it was told a slot, a node refused the 17th with 409 `too_many_epochs`. A chain that gives sets before slots stayed outvoted for good.

**The cause.** Future sets were counted from the slot that the node had guessed.

**The fix.** That limit applies only once the node has been told a slot, or its peers agree with its guess. The limit on all sets in memory still does.

**Tests.** `test_a_node_that_was_away_takes_every_set_of_the_retained_slots`.
