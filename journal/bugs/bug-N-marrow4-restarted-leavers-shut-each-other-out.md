# N-marrow4: restarted leavers shut each other out, and emptying them lost blocks

**Who found it.** A tester.

**How it showed.** Slots were told, with the default retention. A set was replaced, and the chain outran its slots. The leavers were restarted in turn, and then emptied in turn. Each was ready with nothing, and certified blocks that were 25 s old were lost.

**The cause.** After a restart, only a block on the disk keeps an outrun set in use. A block that had also been supplied did not count, and none did while the slot was a guess. So the holders refused the emptied node's key.

**The fix.** Any block of an expired slot keeps its set in use until its lease's time is over, under whichever header, and whether or not the slot is a guess.
A leaver that was emptied has supplied blocks under today's slot, which would have failed the last to be emptied. So for its first ten minutes a leaver also keeps its own last set.

**Tests.** `it_lets_them_in_for_the_time_that_it_owes_a_block_which_was_supplied_in_their_slots`, in `swarm/tests/leases.rs`, and `leavers_that_have_restarted_or_been_emptied_still_let_each_other_in`, in `inventory.rs`.

**What it cost.** A restarted leaver lets in the validators of its last set for ten minutes, however long ago that ended.
