# N-audit3: the disk held more than the promised 117 slots

**How it showed.** With 100 slots retained the audit measured 121 by told slots, also at 702784d, and 123 by a clock with slots of 400 ms.

**Cause.** The figure counted the 16 slots of a segment, but neither the 4 spare heights nor the leeway that a lease adds.

**Fix.** A segment spans 8% of the retention. No block is dropped sooner.

The same trials now give 113 and 116.

**Test.** `the_disk_holds_117_slots_at_most_…`.

**Cost.** A sync of the directory in every 8 slots, and not 16.

**What is left.** By the clock, a lease lasts for the retention and the leeway of 3 s. That passes the other 9% if the retention is set to under 34 s. With 100 slots of 100 ms the lease alone is 130 slots, so no length of
segments helps, and this is worse than the 121 of 702784d. Only the wall clock could say that a block did not come early, and [L11](bug-L11-a-wrong-clock-deletes-custody.md) forbids deleting on its word. Test: `known_issue_n_audit3_…`.

**Why no rule can mend it.** Take two nodes with slots of 100 ms. Each gets a block of slot s just as its own clock shows s, and each then sees its clock go on steadily. The first clock is right, so the bound wants the block gone
117 slots later. The second is 29 slots ahead, which is within the leeway, and the block was published that early, as it may be. It is owed until 129 slots later. The two have had the same inputs, but for their peers' word on the slot, and that may not shorten custody.
Even right clocks would not help: if every proposer publishes 29 slots early, 130 blocks are owed at every moment. Only a smaller leeway would lower that, and it would refuse blocks and clocks that are now promised to work.

**Tried.** A lease with four slots of leeway at most. The expected failure then passes, and `a_clock_that_is_ahead_does_not_shorten_custody_of_a_block_that_was_published_early` fails: an owed block is deleted. Those two tests are the two histories.
