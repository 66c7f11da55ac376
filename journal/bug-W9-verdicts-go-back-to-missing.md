# W9: with a full disk, a verdict went back to missing

**How it showed.** A node that could not save the evidence said *missing* for an invalid root, to 175 of 200 gets with no timeout. And the last holder of an
available block dropped it after seven more blocks, and said *missing*.

**Cause.** A get was answered at once only from memory, and gave up without asking the catalog. Memory evicted old blocks before live ones, whether or not
they were on any disk.

**Fix.** The catalog remembers 32,768 invalid roots, beyond their retention, and such a get is answered at once. A get of a retained block that has had a
verdict never ends in *missing*: it gives the error `unreadable`, and the fetch goes on. No `missing` event follows a block's verdict, and an invalid root that is
signed again is reported at once. A node asks its peers who else has each old block that its disk has
not taken. Those with the fewest holders, and then the oldest, have a room that no other block can take.

**Tests.** `swarm/tests/verdicts.rs`, and `a_block_that_was_available_is_not_called_missing…` among the node's.

**Cost.** While the disk fails or lags, up to three times the largest block more memory (96 MB by default), and a search for the holders of each unsaved block.

**Left open.** That room is finite. A node with no disk and no peer that has its blocks loses the later ones, and gives `unreadable` for them
(`known_issue_w9_…`). The only other way is not to say *available* of what cannot be kept. A chain whose disks are full would then halt after three blocks,
and a full disk is promised not to stop delivery. For the same reason such a node stays ready. It gives no receipt, so no certificate counts on it.
