# C187: with a password, a running node does not take up a restored etcd

**Found by** the test against etcd and field reports.

**How it showed.** All members gave no answer until the node restarted.

**Cause.** A token names an index of etcd's log, and a restored cluster waits until its new log has reached it. The client logged in again only after a refusal.

**Fix.** A call that no member answers drops their tokens.

**Test.** `test_a_running_node_with_a_password_…` in `tests/regressions/signing/test_etcd_clusters.py`.

**Cost.** None.
