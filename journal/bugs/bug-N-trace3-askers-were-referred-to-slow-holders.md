# N-trace3: the fix of T5 made honest askers miss their 12 s

**How it showed** (simulated).

| | `702784d` | after [T5](bug-T5-the-cap-ended-after-6-s.md) | now |
|---|---|---|---|
| A validator of four has lost 16 MB, and the holders beside the proposer have 3 Mbps | 1.7 s | 24.6 s | 3.8 s |
| The same, where one withholds and the other has 8 Mbps | 1.7 s | 18.8 s | 3.7 s |
| The proposer's follower has lost 16 MB twice, with 10% loss | 2.0 s | 25.6 s | 3.3 s |

**Cause.** A proposer refused whoever an honest holder was linked to, however slowly that one served. And a follower's portion came only in every 30 s.

**Fix.** A holder does not say that it reaches anybody if its uplink needs over 6 s for the block. Nor does it name a peer that has been drawing on it for 3 s, whatever the reason. A follower's seat has a validator's portions.

**Tests.** `faults/referred-to-slow-holders`, `faults/referred-to-a-liar-and-a-slow-holder`, `followers/the-proposers-follower-loses-its-disk`, and `a_holder_does_not_say_that_it_reaches_…`.
`a_follower_draws_a_block_only_in_portions` now allows 4.4 times the block in 14 s, where it allowed 4, and wants the next copy in 10 s, where it gave 30. The 4 are kept as `known_issue_t5_a_follower_…`.

**Cost.** A follower can draw three times as fast beyond the cap, though it is promised no deadline; `702784d` had no bound there. A key that keeps asking the holders too is served in portions, as one that shuns them was already, and so is an honest node whose fetch takes over 3 s.

**What was left** is [N-trace4](bug-N-trace4-holders-queues-pass-for-the-downlink.md).
