# C194: through etcd's gRPC proxy the guard is mostly unhealthy

**Found by** the test against etcd and field reports.

**How it showed.** Nine looks in ten showed "context canceled".

**Cause.** A renewal is a stream, whose requests the client ended at once. The proxy takes that for a cancellation.

**Fix.** The requests end after the reply.

**Test.** `test_the_guard_stays_healthy_…` in `tests/regressions/signing/test_etcd_client.py`.

**Cost.** None.
