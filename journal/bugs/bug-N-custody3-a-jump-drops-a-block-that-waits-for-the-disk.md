# N-custody3: a jump of the slot dropped an available block that waited for a slow disk

**How it showed.** Scripted. Three saves were under way, and a fourth block was called available. Then the clock leapt, or the chain ran ahead, or a node that was behind learnt the height. The block left memory, and was never saved.

**Cause.** A lease began when a save was started, and no save starts while the queue is full. With no lease, a block goes when its slot expires, even from the room for last copies.

**Fix.** The lease begins with the verdict.

**Test.** `an_available_block_that_waits_for_the_disk_…` in `swarm/tests/leases.rs`.

**Cost.** None.
