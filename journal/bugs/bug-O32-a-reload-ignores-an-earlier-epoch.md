# O32: a reload ignores an epoch from before the node's first

**Found by** the test of the fixes to sets and clients.

**How it showed.** The reload reported success, and the node went on lacking the set.

**Cause.** A running node takes no set from before its first.

**Fix.** A set from before the first is taken like any other that was left out. A reload gives those whose blocks may still be owed.

**Test.** `a_running_node_takes_an_outrun_set_from_before_its_first`.

**Cost.** None.
