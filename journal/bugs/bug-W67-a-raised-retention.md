# W67: a raised retention turns expired blocks into missing ones

**Who found it.** The test of operators.

**How it showed.** After `retained_slots` was raised, a deleted block was *missing*, and its slot was empty.

**The cause.** The first retained slot followed from the present setting alone.

**The fix.** The file `slots` records up to which slot published blocks have been deleted. Earlier slots stay expired.

**Tests.** `a_raised_retention_leaves_a_deleted_block_expired`.

**What it cost.** One more number in that file. An emptied disk does not have it.
