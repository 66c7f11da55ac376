# C50: a liar that says it drains keeps every block on disk

**Who found it.** The test with a lying peer.

**How it showed.** Six retentions later, its victim held all 20 blocks.

**The cause.** Each offer renewed the term.

**The fix.** One key can prolong a root only during one retention from the first time.

**Tests.** `one_key_cannot_keep_a_block_for_ever_by_offering_it`.

**What it cost.** An honest key that hands one root over again and again, with ever longer terms, may wait a retention. A liar that has the bytes can still upload them anew, within its room.
