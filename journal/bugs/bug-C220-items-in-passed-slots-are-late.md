# C220: a block with items is late if the chain passes three slots while it travels (open)

**Who found it.** The record of clients under faults.

**How it showed.** 3.4 MB on 20 Mbps took up to 2.7 s with items or slices, and 1.5 s as a plain block.

**The cause.** By reading: the recipe and the draft are dropped once the slot is not live, and the block starts again as a plain one.

**The fix.** None yet.

**Tests.** `test_a_block_with_items_is_no_later_than_a_plain_one`, which is expected to fail.
