# L30: peers confirm a longer term than they keep

**Who found it.** The test of the operator's procedures.

**How it showed.** During a rolling change of `retained_slots`, peers signed a drain's whole term and deleted the block after their own.

**The cause.** A peer cut the offered time to its own and signed the uncut one. A term's slot did not say for how many slots it lasts.

**The fix.** Confirm names the last slot in which its signer keeps the block, and no more time than the signer promises. The drainer compares both with its own.

**Tests.** `only_peers_that_keep_a_block_as_long_can_confirm_it`.

**What it cost.** Confirm has a new meaning in wire version 4. A node with the longer retention drains only once enough peers have it too.
