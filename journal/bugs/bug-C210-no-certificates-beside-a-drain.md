# C210: in short slots, blocks got no certificate while one validator signed no receipt

**Who found it.** The test of limits.

**How it showed.** Among four validators in slots of 100 ms, 60 to 73% of the publishes ended in `not_dispersed` while one validator drained or had a frozen disk.

**The cause.** One function both asked for receipts and weighed them, and the limit on questions skipped both. A block was no longer among the newest when, after 3 s, a third would have done.

**The fix.** Every block's receipts are weighed at each housekeeping, and only the questions are limited. Of the places for old blocks, one goes to the block that has waited longest.
Giving that block a place of its own was tried first. It crowded the links after a cut, and a quarter of the new blocks were certified late.

**Tests.** `a_third_will_do_for_every_block_however_many_wait`, and `tests/regressions/delivery/test_certificates_beside_a_drain.py`.

**What it cost.** None was seen.
