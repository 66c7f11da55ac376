# W180: an outvoted node called a true certificate forged

**Found by** the last test of custody.

**How it showed.** It had a wrong set with a last slot, and its peers had been given the next.

**Cause.** The fix of C119 took a coming set for the reason why the node was outvoted.

**Fix.** An outvoted node verifies nothing.

**Test.** Its script.

**Cost.** A node that is behind needs the sets that its peers have begun, before it verifies.
