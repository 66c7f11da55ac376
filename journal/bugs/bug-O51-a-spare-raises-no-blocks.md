# O51: every hot spare raises `SwellNoBlocks`

**Found by** the test against etcd and field reports.

**How it showed.** The alert fired for as long as the spare stood by.

**Cause.** A spare receives no blocks.

**Fix.** The rule leaves out a node on standby.

**Test.** `deploy/alerts.test.yml`, and `test_a_hot_spare_raises_…` in `tests/regressions/operation/test_shipped_setups.py`.

**Cost.** None.
