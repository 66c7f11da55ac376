# L71: a drain cut a named slot that only its own node was told

**Found by** the test of the fixes to custody and sets.

**How it showed.** A supply named slot 150 while all nodes were in slot 1, and its node's drain waited. Once that node alone was told slot 150, it was safe to wipe. In slot 160 no disk had the block.

**Cause.** A confirmer signed for an offered slot that was ahead, and counted from its own. The fix of L68 only had the drainer wait, until it was told the slot itself.

**Fix.** A confirmer keeps what it signs. Once it holds the block, it stores the offered slot. That is dropped as its own pins' slots are: by the clock, or by a retention of new blocks if it is over ten retentions ahead. The drainer's wait is gone.
An offer with no slot still counts from the confirmer's own, so it does not end the debt of a pin that is ahead of the peers. The store keeps a claim's last slot while it waits for a new one.

**Test.** Its script, and `confirmers_count_from_a_slot_that_only_the_drainer_knows`.

**Cost.** A liar's offer can keep a block for eleven retentions, or until the chain has new blocks again. It takes the block's full size from that key's room, so the bound on the disk is the same.
