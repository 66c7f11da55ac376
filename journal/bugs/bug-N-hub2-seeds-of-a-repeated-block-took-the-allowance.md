# N-hub2: a validator that was behind waited 25 s for a block that its peers kept proposing

**Who found it.** A tester.

**How it showed.** Three of four proposed the same 1 MB again in each round of 0.5 s, as with a locked block. The fourth, whose chain was behind, needed 22 to 25 s for it.

**The cause.** Every holder had proposed the root within its cap's window, and so could serve it only from its newest allowance. Seeds took all of that, although their entries had the block.

**The fix.** Bytes that this node has spread under another slot of the same set in the last 30 s are seeded only as far as k chunks. About the block's length of each allowance is then left for askers.
Waiting for receipts would be a race, which seeds win on a fast link.

**Test.** `bytes_that_are_proposed_again_leave_allowance_for_a_validator_that_is_behind`.

**What it cost.** A node that lacks such a block has no spare seeds, and may have to ask for some chunks by name.
