# N-store21: searches for followers passed the peers' half of the room

**How it showed.** By reading, and then in a scripted test of a follower that serves another. With one place left in the peers' half, five roots were asked for, and the chain's five answers were all kept. The chain then had 196 places, and not 200.

**Cause.** Such a node searches for an unknown root while the peers' half has room, and a block that is searched for is kept. Searches that were under way did not count.

**Fix.** They count.

**Test.** `searches_for_its_own_follower_leave_the_chain_half_…`.

**Cost.** Near the limit, a search is refused a few places sooner. The root is still reported to the chain, and lent.
