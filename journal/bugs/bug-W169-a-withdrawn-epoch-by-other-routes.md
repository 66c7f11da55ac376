# W169: a backup brought back a chain's withdrawn epoch

**Found by** the test of the fixes to retention and sets.

**How it showed.** W82 remained if the chain had given the epoch, or if the peers had since had new disks.

**Cause.** Only a roster's epochs left a mark, and no node copied a peer's.

**Fix.** Every set leaves the mark, and a node copies the last withdrawal that over a third have named. Any set that a process has from its disk alone can be dropped, unless `SLOT.retaken` shows that it was given after the withdrawal.

**Test.** `an_old_disk_loses_a_chains_withdrawn_set_though_its_peers_have_new_disks`.

**Cost.** A node that drops a chain's set needs a restart, which its status asks for.
