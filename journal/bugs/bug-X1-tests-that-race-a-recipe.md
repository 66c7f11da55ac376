# X1: tests asserted that a recipe wins a race

**How it showed.** Three tests of items on real nodes failed in 3 to 6% of runs on a busy machine.

**Cause.** A receiver that gains nothing for 150 ms asks for the block's own chunks. That is right, but its draft then saves little or nothing. The tests ran that timer against the machine's load.

**Fix.** The tests were wrong. From the publish until all have the block, they now slow the protocol's time fiftyfold (`tests/common/slow_motion.rs`). All its timers keep their proportions, and that one takes 7.5 s.
Each test runs once, with its assertions of `702784d`. `items_that_went_ahead_are_found…` had the same race, and has the same fix. `swell run` cannot be slowed, so the test of the commands
gets the block from real processes, and then gives the same commands to nodes in its own process, where it asserts the savings too.

**Tests.** The tests themselves. Each passed 56 runs of 56 on three cores, beside three busy loops and a build: 40 plain, 8 stopped for 200 ms again and again, and 8 for 2 s.
`among_a_few_on_quiet_links_…` asserts in virtual time, with the same numbers of nodes, sizes and rates, that every receiver gets the recipe and nobody asks for more of the block. There the work takes its modelled time.

**Cost.** None to the node. The tests take about 3 s longer. They no longer notice a draft that takes 150 ms of real time, which they could not tell from a busy machine.
`crates/node/tests/drafts.rs` does, for the same blocks: it counts only the time for which the work runs or sleeps. It does not see a delay in the driver that hands that work over.

**What failed.** The first fix ran each test again, up to 6 or 12 times, until no node had stalled. That would pass a node that asks for more in most runs. A slow clock for the whole test
works, but getting ready takes nearly two of the protocol's seconds, so each took 40 s for a margin of 3 s.
