# N-core1: no certificate for an older block that nobody has heard of

**Who found it.** A tester.

**How it showed.** A proposer was cut off for 40 s as it published. It published the same bytes again, with all up and linked, and had no certificate for over 90 s.

**The cause.** A request for receipts names only the slot and the root, and a peer that lacks the header drops it. The header of a slot that is no longer live travelled only if somebody's Sync happened to ask that proposer about it.

**The fix.** For such a slot the proposer asks at once, and sends the header before its request. So does a collector.

**Tests.** `a_request_for_the_receipts_of_an_old_block_brings_its_header`.

**What it cost.** One header for each peer that is asked, again after 1, 2, 4 and more attempts.
