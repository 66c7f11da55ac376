# C188: with one name server down, etcd is never reached

**Found by** the test against etcd and field reports.

**How it showed.** The look-up took 5 s, and the node signed nothing.

**Cause.** Each call dropped its connections after 2 s, and their look-ups with them.

**Fix.** A look-up is a task of its own, and its result serves later connections. The commands wait for it.

**Test.** `test_a_guard_is_reached_by_name_…` in `tests/regressions/signing/test_etcd_client.py`.

**Cost.** None.
