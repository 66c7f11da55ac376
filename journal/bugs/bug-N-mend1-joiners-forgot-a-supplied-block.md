# N-mend1: emptied joiners never got back a block that was first published before they joined

**Who found it.** A tester.

**How it showed.** Three joiners were supplied with a block of the old set, or certified the same bytes in a later round. They were emptied in turn, and the block was on no disk once its first slot had expired.

**The cause.** A listed block was skipped if the node knew of a header of it under which it had no duty.

**The fix.** That case is deleted. A block is skipped only for a record of which the node keeps something, and for long enough.

**Test.** `a_joiner_fetches_none_of_the_blocks_from_before_it_but_those_that_were_supplied`, in `swarm/tests/inventory.rs`. It replaces one that asserted the bug.

**What it cost.** A joiner with an empty directory fetches what the set before it was supplied with, once.
