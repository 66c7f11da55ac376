# O76: an emptied node refuses the 17th set that has begun (open)

**Who found it.** The test of the clients.

**How it showed.** Given every set of the retained slots before it was told a slot, a node refused the 17th with 409 `too_many_epochs`.

**The cause.** By reading: future sets are counted from the slot that the node has guessed, which is 0.

**The fix.** None yet. Tell the slot first.

**Tests.** `test_an_emptied_node_takes_every_set_of_the_retained_slots`, which is expected to fail.
