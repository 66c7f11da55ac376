# N-marrow3: a restarted node called a block expired without asking its set

**Who found it.** A tester.

**How it showed.** Slots were told, with the default retention. A set was replaced, and the chain outran its slots. A joiner that had seen the old headers was restarted, and said *expired* of certified blocks that were 30 s old.

**The cause.** *Expired* needs the word of two thirds of each set in use. A young process takes the sets that ended before its start into use only once a client has waited for 2 s. A shorter get heard only the new set, which had signed nothing.

**The fix.** The sets that it remembers count too, unless peers say that their ten minutes are over.

**Test.** `it_calls_no_block_expired_that_they_may_have_certified_within_ten_minutes`, in `swarm/tests/leases.rs`.

**What it cost.** Where over a third of such a set has left, and most peers have run for under ten minutes too, a short get of a deleted block says "ask again" for the node's first ten minutes. A long one did already.
