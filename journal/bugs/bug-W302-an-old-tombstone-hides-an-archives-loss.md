# W302: an old tombstone hides an archive's loss (open)

**Found by** the test of stalls, on real processes.

**How it showed.** Some bytes expired at a follower. It became an archive, stored the same bytes for later slots, and lost that segment. It called them *expired* within their term.

**Cause.** `Knowledge::has_deleted` asks for the root's tombstone, and one from the disk names no slot.

**Not fixed.** Without that check, a block that was deleted just before its term was raised would get "ask again" for the whole new term. A tombstone needs its slot on the disk. That has not been tried.

**Test.** `test_an_earlier_deletion_of_the_same_bytes_hides_no_loss`, expected to fail.
