# C110: a peer's new disk halts a told chain

**Found by** the second test of grants.

**How it showed.** Two of four replaced their disks. A third restarted, and refused the awaited slot for good.

**Cause.** A new disk on the same socket counted as following a twin, and so was no witness until the chain had moved on.

**Fix.** Only a holder on another socket counts as a twin.

**Tests.** Its script.

**Cost.** None.
