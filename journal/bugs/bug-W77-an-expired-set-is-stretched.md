# W77: a new disk stretched its first set over expired ones

**Found by** the record of clients' requests.

**How it showed.** A node was emptied and given the sets of the retained slots. Once ready, it called a true certificate of an expired set forged.

**Cause.** It held the roster's set, and took that for every slot before the next that it had.

**Fix.** Peers name only their retained sets. A set that had expired before they did is not known, and its slots get `no_validator_set`.

**Tests.** `a_new_disk_does_not_stretch_its_first_set_over_expired_ones` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** After a restart, a node verifies no certificate of a set whose slots have all expired, unless that set names its last slot.
