# M28: a large set cannot certify a block of its last epoch

**Who found it.** The test of large sets.

**How it showed.** With half behind NAT and 30% down, `two_thirds` timed out once the next epoch had begun.

**The cause.** Collectors ask their lane-mates of the block's epoch, and those links had ended. Aggregates that overlap cannot be added, so more collectors did not help.

**The fix.** The asker names the signers that it lacks to *forwarders*, which pass on single shares. It also dials signers of an epoch that is over.

**Tests.** `a_block_of_the_last_epoch_is_certified_…`.

**What it cost.** A new message, WantSigners. A forwarder spends a pairing on each share, within the budget that collectors have.
