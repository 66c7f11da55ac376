# M30: a follower gets only forty certificates a second

**Who found it.** The test of proofs.

**How it showed.** At 80 blocks a second, 640 of 1,600 requests timed out. A thousand at once closed the follower's link.

**The cause.** Each search for a follower cost a fortieth of a fixed budget. The follower did not pace its requests.

**The fix.** The first attempt for a block of the last 3 s is free. All others take turns, at the follower and at its upstream, at a rate that grows with the chain's.

**Tests.** `every_fresh_block_of_a_fast_chain_…` and `a_thousand_wishes_for_certificates_…`.

**What it cost.** At any node, older blocks get 100 certificates a second, or 50 of receipts. That grows in step for each 25 blocks a second that the chain can make.
