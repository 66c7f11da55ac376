# N-store21: searches for followers passed the peers' half of the room

**How it showed.** By reading, and then in a scripted test of a follower that serves another. With one place left in the peers' half, five roots were asked for, and the chain's five answers were all kept. The chain then had 196 places, and not 200.

**Cause.** Such a node searches for an unknown root while the peers' half has room, and a block that is searched for is kept. Searches that were under way did not count.

**Fix.** They count, for as long as their requests stand. A first fix counted each for its 2 s, but a request lingers for a second more, and until the next housekeeping.
So two roots that were asked for 2.1 s apart could still take one place, and leave the chain 199.

**Tests.** `searches_for_its_own_follower_leave_the_chain_half_…` and `a_search_for_its_own_follower_holds_its_place_…`.

**Cost.** Near the limit, a search is refused a few places sooner. The root is still reported to the chain, and lent.
