# S52: a member of etcd that is restored alone gives a slot twice

**Found by** the test against etcd and field reports.

**How it showed.** One of three members was restored from a snapshot as a cluster of one. The active node signed through the real cluster and crashed. Its successor asked the lone member, and signed that slot again.

**Cause.** The client took the first answer of any member, and never read the cluster's id.

**Fix.** The record names the cluster in which it got its id, and an answer from another counts as that member's failure. For a record of release 0.2.0, half of the members decide, and a node then writes that down. A member that is started with `--force-new-cluster` keeps its cluster's id, so the record also says whether its cluster has had several members, and each connection asks for the list. Such a member is not noticed behind etcd's gRPC proxy, or once others have joined it.

**Test.** `test_one_member_that_is_restored_alone_…`, `test_a_member_that_is_forced_…` and `test_a_record_of_the_last_release_…` in `tests/regressions/signing/test_etcd_clusters.py`.

**Cost.** `init`, and a node's first use of an older record, need answers from half of the addresses in `guard`. A restore under other member addresses needs a new `init`, as the manual has always asked.
