# C191: the takeover depends on etcd's election timeout

**Found by** the test against etcd and field reports.

**How it showed.** With a timeout of 5 s, etcd granted 8 s for a lease of 2, and a takeover took that long.

**Cause.** A successor waited for etcd to end the lease.

**Fix.** It asks how much of the lease is left, and replaces a holder that has not renewed for 2 s. No signature's safety rests on the lease.

**Test.** `test_a_spare_takes_over_within_…` in `tests/regressions/signing/test_etcd_client.py`.

**Cost.** A spare makes one more call in each poll.
