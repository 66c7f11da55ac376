# C189: an active node with a dead or frozen disk keeps etcd's lease

**Found by** the test against etcd and field reports.

**How it showed.** It answered 507, and its sound spare `standby`.

**Cause.** Only the reach of peers decided whether to renew.

**Fix.** A holder that hears a spare gives the lease up after 3 s in which a guard file takes no writes, etcd refuses its credentials, or its slot or set is not its peers' (C196). It takes a lease that stays free again.

**Test.** `test_a_spare_takes_over_from_…` in `tests/regressions/signing/test_yielding.py`, and that of `guards/yielding.rs`.

**Cost.** If neither host can sign, the key moves between them once a minute.
