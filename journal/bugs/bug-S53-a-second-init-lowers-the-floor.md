# S53: a second `guard init` lowers the floor past deleted claims

**Found by** the test against etcd and field reports.

**How it showed.** `init --floor 10` deleted the claim of slot 2. `init --floor 2` was then accepted, and a wiped node signed slot 2 again.

**Cause.** A given floor was checked only against the claims that were left.

**Fix.** Each transaction that deletes claims writes the highest of them to `cleared`, and no floor may go back to it. `init` first changes the id, and only then deletes, so no claim can come in between.

**Test.** `test_a_second_init_…` in `tests/regressions/signing/test_etcd_clusters.py`.

**Cost.** None.
