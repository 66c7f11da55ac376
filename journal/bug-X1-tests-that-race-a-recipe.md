# X1: tests asserted that a recipe wins a race

**How it showed.** Three tests of items on real nodes failed in 3 to 6% of runs on a busy machine.

**Cause.** A receiver that gains nothing for 150 ms asks for the block's own chunks. That is right, but its draft then saves little or nothing.

**Fix.** The tests were wrong. A node counts `asked_for_more`, so a test can tell that it was stalled. The block must come in any case. The savings are asserted,
unchanged, on the first run with no stall, and a test fails if no run is without one. The handle's tests slow the nodes' clocks for each further run.
`items_that_went_ahead_are_found…` had the same race, and has the same fix.

**Test.** The tests themselves, with their process stopped for 200 ms again and again.

**Cost.** None to the node. That a calm network asks for no more is asserted in virtual time, by `each_path_beats_the_plain_block…`.

**What failed.** Nothing else was tried.

**A second reader** stopped the tests for 200 ms again and again, and no round of 13 failed.
