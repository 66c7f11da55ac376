# C220: a block with items is late if the chain passes three slots while it travels

**Who found it.** The record of clients under faults.

**How it showed.** 3.4 MB on 20 Mbps took up to 2.7 s with items or slices, and 1.5 s as a plain block.

**The cause.** The recipe and the draft were dropped once the slot was not live, and the block started again as a plain one.

**The fix.** A slot keeps its blobs while its block is on its way, within the first 4 s. The driver keeps items, slices and drafts by the same rule. Followers are unchanged.

**Tests.** `a_recipe_that_is_on_its_way_…` and `test_a_block_with_items_is_no_later_than_a_plain_one`.

**What it cost.** Those blobs stay in memory until the next slot.
