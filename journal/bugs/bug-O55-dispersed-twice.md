# O55: a block counts as dispersed at each publish

**Found by** the test that followed the manual.

**How it showed.** A node had 217 published and 325 dispersed, which hid failures from `SwellOwnBlockNotDispersed`.

**Cause.** Each publish of the same bytes reports the certificate again.

**Fix.** The metric counts a block once.

**Test.** `test_a_block_is_counted_…` in `tests/regressions/operation/test_watching.py`.

**Cost.** None.
