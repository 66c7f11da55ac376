# O52: a stream through the manual's nginx is no stream

**Found by** the test against etcd and field reports.

**How it showed.** No slice reached a peer before the block's end.

**Cause.** nginx buffers a request's body by default.

**Fix.** The manual names the two settings that turn that off.

**Test.** `test_slices_leave_before_…` in `tests/regressions/operation/test_shipped_setups.py`.

**Cost.** None.
