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
and a full disk is promised not to stop delivery. It gives no receipt, so no certificate counts on it.

**A second reader** found that such a node still said that it was ready. It is now not ready once every save has failed for over a second, until one succeeds
(`a_node_whose_saves_keep_failing_is_not_ready…`). That stops neither relaying nor serving, but a balancer will take it out of service, and the monitoring
check now expects that alert too. By reading, false claims can rank a last copy only behind blocks that have fewer honest holders than there are liars, and a
block has no place in the reserved room for its first 4 s. Both stay in the known issue.
An available block that the disk had not taken, and that was signed again and not sent, raised `missing` for its new slot, since a fetch begins only with the disk.
It now has its twin's verdict at once (`an_unsaved_block_that_is_signed_again…`).
