# W86: the last node to raise its retention called slots expired that it held

**Who found it.** The test of the store's fixes.

**How it showed.** `retained_slots` was raised one node at a time. The last node fetched again the blocks that it had deleted, but still said that their slots had expired.

**Cause.** The fix of W67 took every slot up to the last deleted block for expired, whatever the ledger had.

**Fix.** That mark does not count for a slot or a root that the ledger owes. A slot before the mark that has no owed block stays expired, since the node cannot know that it was empty.

**Test.** `a_slot_that_an_earlier_process_has_deleted_is_not_expired_once_its_block_is_back`.

**Cost.** None.
