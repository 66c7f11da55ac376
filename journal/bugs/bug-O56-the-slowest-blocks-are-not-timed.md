# O56: `delivery_seconds` leaves out the slowest blocks

**Found by** the test that followed the manual.

**How it showed.** A block that took 10.9 s was not in the histogram.

**Cause.** It counted only blocks that were still live at their verdict.

**Fix.** It counts those that were live when they were announced.

**Test.** `test_the_slowest_blocks_…` in `tests/regressions/operation/test_watching.py`.

**Cost.** None.
