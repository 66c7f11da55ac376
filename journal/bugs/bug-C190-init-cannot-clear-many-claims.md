# C190: `guard init` cannot clear 600,000 claims

**Found by** the test against etcd and field reports.

**How it showed.** Each try failed after 2 s, and etcd's memory grew from 0.9 to 4.2 GB.

**Cause.** Reading the last claim made etcd load and sort all of them, and the call was repeated every 150 ms.

**Fix.** Claims are read in ascending pages with no values, and only from the floor on. They are deleted in pages. Such calls get 30 s, and are repeated only after 3 s.

**Test.** `test_init_clears_…` in `tests/regressions/signing/test_etcd_clusters.py`.

**Cost.** None.
