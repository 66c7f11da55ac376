# N-store31: a supply relied on a save that could not be synced

**How it showed.** On a real node, in an attack on [N-store8](bug-N-store8-a-supply-relies-on-an-unsaved-stand-in.md). An old block's second save lay in a file that the next process could not sync. A `supply` then succeeded with no save.
A power cut took that file's contents, and the block was dropped 21 slots after the call.

**Cause.** The unsynced batch gave the block its age, and counted as a stand-in that the disk has.

**Fix.** A block with such a batch has no age. A supply relies neither on the lease nor on the stand-in of a block that has none.

**Tests.** `a_supply_relies_on_no_save_that_could_not_be_synced` and `a_supply_does_not_rely_on_a_stand_in_that_may_be_unsynced_…`.

**Cost.** One more save in that case, and when a block with two headers that was read late is supplied.
