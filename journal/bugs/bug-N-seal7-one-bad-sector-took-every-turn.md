# N-seal7: one bad sector at a rich validator took every turn from nodes that restarted

**Found by** a tester. It came with the second fix for N-sets9.

**How it showed.** With stakes of 40, 30 and 30, the first had a segment that it could not read. The others were restarted with their disks intact, and signed nothing.

**Cause.** Such a node went on only if those that vouched held over a third, and its own stake did not count.

**Fix.** It counts, if the node's directory has signed or been refilled. An emptied one is not marked as refilled meanwhile. Test: `a_third_cannot_do_that_and_more_do_not_stop_a_node_with_a_disk_…`.

**What is left.** Any other node may have been wiped, and that one validator may have certified any slot of its. It waits, which is less bad than a second signature. Test: `known_issue_n_seal7_…`.
