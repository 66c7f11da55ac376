# C108: a node refuses the outrun set that it asks for

**Found by** the test of the fixes to sets and clients.

**How it showed.** After a pause over two changes, giving the older set failed with `epoch_order`.

**Cause.** Only a retained set could be given out of order.

**Fix.** So can any past set that peers name.

**Tests.** Its script.

**Cost.** None.
