# N-store2: a supplied block that was read late lost its lease

**How it showed.** By reading, and then on a real node with told slots and a retention of 100. A block was supplied before the slot had been told, and so was saved under a stand-in, which had the slot of its proposer's header.
The node restarted while its files could not be read. Once they had been, the chain told the real slot, and the block was dropped at once.

**Cause.** The store reports such a block under its proposer's header. That it also has a stand-in came only with the ages, which are given at the start alone.

**Fix.** What is found later says so too (`Held::into_late_inputs`).

**Test.** `a_block_that_was_supplied_in_its_own_slot_outlasts_a_jump_though_it_is_read_late`.

**Cost.** `Held` has one more field.
