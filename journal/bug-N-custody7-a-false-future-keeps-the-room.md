# N-custody7: blocks that were supplied in a false future kept their room

**How it showed.** Scripted. A node's clock was far ahead while 400 blocks were supplied. After it had been put right, and a retention had passed, every further supply was still refused.

**Cause.** A stand-in has the node's own slot, and a block is deleted only when its slot has expired. Such blocks thus counted as retained until the false slot had really come and gone.

**Fix.** They count with those that a jump has left behind, which have as much room again. The bound on the disk is as it was.

**Test.** `blocks_that_were_supplied_while_the_clock_was_ahead_…` in `swarm/tests/leases.rs`.

**What is left.** They are still not deleted, so repeated mistakes fill that room too (`known_issue_n_custody7_…`). The lease alone would allow deleting them, but the store drops blocks only
before a slot, and keeps a file until its last slot has expired. Changing that has not been tried.
