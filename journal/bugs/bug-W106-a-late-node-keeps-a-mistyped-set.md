# W106: a late node keeps a mistyped set

**Found by** the test of commands.

**How it showed.** A node that was late with an epoch took a copy with an invalid key, and then refused the true one.

**Cause.** The fix of C42 waived the check of entries for any set with the first slot of the peers' set.

**Fix.** The fingerprint must be the peers' too. One function now checks the chain's sets and the roster's.

**Tests.** `a_late_node_takes_a_bad_entry_only_in_the_set_that_its_peers_use`, which also shows C42.

**Cost.** None. Peers name no fingerprint for a set that is over, so there the first slot still decides.
