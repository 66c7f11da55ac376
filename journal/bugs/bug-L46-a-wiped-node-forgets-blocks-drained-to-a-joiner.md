# L46: a wiped node never took back the blocks that it had drained to a joiner

**Who found it.** The test of the store's fixes.

**How it showed.** On a fast chain, a validator with three quarters of the stake replaced its disk. It became ready with no chunk of an earlier set's block, which was still owed. A joiner had the only copy, and both called the header missing.

**Cause.** A node passes over the header of an expired slot if it was not in that slot's set. So the joiner took the block over with no header, and listed it to nobody.

**Fix.** A node that keeps a block as a pin keeps its listed header too. An offer has the header judged again before the block is confirmed. A node that has adopted a block with no header confirms it only once it has read the drainer's list.

**Tests.** `a_wiped_node_takes_back_the_blocks_that_it_drained_to_a_joiner`, `a_joiner_confirms_no_block_before_it_has_read_the_drainers_headers`.

**Cost.** One more claim for each such block, and one comparison of lists for each confirmer.
