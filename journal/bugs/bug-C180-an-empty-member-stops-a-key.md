# C180: a member of etcd that comes back empty stops a key

**Found by** the test against etcd and field reports.

**How it showed.** A node that asked that member first said that etcd had no id, and advised a new `init`.

**Cause.** The first answer of any member counted.

**Fix.** A refusal counts only if half of the members give it. Each member has its own login.

**Test.** `test_one_member_that_comes_back_empty_…` in `tests/regressions/signing/test_etcd_clusters.py`.

**Cost.** None.
