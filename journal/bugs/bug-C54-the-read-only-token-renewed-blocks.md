# C54: the read-only token keeps every block on disk

**Who found it.** The test of clients.

**How it showed.** A reader named the current slot in its gets, and its node kept all 600 blocks.

**The cause.** Any get that named a later slot made a new claim.

**The fix.** The read-only token's slot only chooses between *missing* and *expired*. The test also showed that the full token's slot was lost when the verdict came from memory, and that is mended.

**Tests.** `only_the_full_token_has_a_block_kept_for_a_later_slot`.

**What it cost.** A chain that gets blocks with the read-only token has them kept only for their own terms.
