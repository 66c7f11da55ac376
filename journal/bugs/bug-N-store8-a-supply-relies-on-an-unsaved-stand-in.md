# N-store8: a supply relied on a stand-in that the disk never got

**How it showed.** By reading, and then in two scripted tests with told slots. In one, the chain jumped while a supplied block was being saved under its proposer's header. In the other, a block was fetched under a stand-in, and its header came before
the disk took it. In both, a later `supply` succeeded with no save. The disk then had only a block of an old slot, which the next process would drop without the heights that were promised.

**Cause.** `supply` saves nothing if the block has a stand-in's lease with a whole retention left. The lease said that the block had had a stand-in, but not that the disk had it.

**Fix.** The lease notes that too, and `supply` goes by it.

**Tests.** `a_supply_does_not_rely_on_a_stand_in_that_the_disk_never_got` and `a_block_whose_header_came_before_its_first_save_…`.

**Cost.** One more save in those cases, and a check of a signature for each save under a stand-in.
