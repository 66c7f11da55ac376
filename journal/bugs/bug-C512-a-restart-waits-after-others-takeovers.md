# C512: a clean restart waits 20 s after other keys' takeovers

**Found by** the test of the operator's manual, on real processes.

**How it showed.** In a rolling restart, a key under `peers` said `peers_in_doubt` for 15 to 20 s if most of its voters had just moved to spares with etcd.

**Cause.** For 22 s such a voter only renews its predecessor's leases. It refused the holder's heir even after it had renewed that holder's lease itself.

**Fix.** A voter that has renewed a key knows its holder, and so moves that key by the usual rules.

**Test.** `test_a_clean_restart_waits_for_no_grants_after_others_restarts`.

**Cost.** None.
