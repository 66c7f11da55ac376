# O32: a reload ignores an epoch from before the node's first (open)

**Found by** the test of the fixes to sets and clients.

**How it showed.** The reload reported success, and the node went on lacking the set.

**Cause.** A running node takes no set from before its first.

**Why it is open.** The status now asks for a restart. The reload is still silent.

**Test.** Its script, which is expected to fail.
