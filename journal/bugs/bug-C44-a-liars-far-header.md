# C44: a liar's far header keeps a block on every disk for ever

**Who found it.** The test of lying peers.

**How it showed.** One validator of four listed honest roots under slot 10¹² + 3. Every node kept them, and gave that header.

**The cause.** One lister and the node's own stake made a third, for any slot. The node then listed the header itself.

**The fix.** Such a word counts for no slot that the chain has not reached, and a header that rests on it alone is not listed. Such claims take half of the ledger at most. Far ones that a disk already has are not given, and end with their running time.

**Tests.** `a_liars_header_for_a_far_slot_is_neither_given_nor_kept` and `a_far_header_on_the_disk_is_not_given_and_ends_with_its_time`.

**What it cost.** A follower that replays its chain copies no block of a slot that it has yet to reach.
