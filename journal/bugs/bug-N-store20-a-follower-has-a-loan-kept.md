# N-store20: a follower could have a lent block kept, in the chain's room

**How it showed.** By reading, and then in a scripted test. Peers have used their half of the room for supplied blocks, so the next is lent. A live block takes its memory, and a follower asks for its root before the next tick.
The chain's answer was then saved, with no look at the room. Each such block took a place from the chain's own half.

**Cause.** A loan's record outlived its block until the next tick. A follower's question took it for a proposer's header, and began a search. A block that is searched for is kept.

**Fix.** Loans that are over end before a follower's question is looked at.

**Test.** `a_follower_that_asks_just_as_a_loan_makes_way_…`.

**Cost.** None. A loan that ends by being idle had no such gap.
