# C186: the restore of etcd halts a chain with rounds

**Found by** the test of signing.

**How it showed.** Four keys shared an etcd. After the manual's `init`, every round of the present height was refused.

**Cause.** The floor was two heights ahead.

**Fix.** It is ten rounds ahead, and the first rounds of the next heights are refused by entries of their own.

**Test.** `test_a_chain_with_rounds_…` in `tests/regressions/signing/test_etcd_clusters.py`.

**Cost.** None.
