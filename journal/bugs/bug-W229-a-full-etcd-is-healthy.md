# W229: an etcd that refuses every claim is called healthy

**Found by** the test against etcd and field reports.

**How it showed.** With etcd at its quota, or a read-only role, every turn was lost while all monitors were green.

**Cause.** Only polls set the health, and a poll only reads and renews.

**Fix.** The last claim or probe is part of the health. A probe is a write under a false condition, for which etcd checks the quota and the role. The lease stays, so the node still serves other keys.

**Test.** `test_a_guard_that_refuses_every_claim_…` in `tests/regressions/signing/test_etcd_client.py`.

**Cost.** Each process costs etcd one sync every 2 s.
