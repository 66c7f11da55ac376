# N-marrow2: with very short slots by the clock, leavers were shut out within their ten minutes

**Who found it.** A tester.

**How it showed.** With slots of 2 ms and the default retention, a whole set was replaced. 50 s later a ready newcomer called its certified blocks *missing*, while the leavers still listed them.

**The cause.** At most 20,000 slots are retained, which is under ten minutes where slots are under 30 ms. Leases and listings allowed for that. An epoch outlasted its slots only where slots are told.

**The fix.** By the clock it does too, by the slots that the ten minutes have beyond the retention.

**Test.** `so_does_one_whose_clock_goes_through_the_longest_retention_sooner`, in `swarm/tests/leases.rs`.

**What it cost.** With such slots, leavers keep their links for ten minutes. Nothing changes with slots of 30 ms or more.
