# N-ready40: a node that had only been away was unready until it had every block

**Who found it.** The scripts that had shown [M11](bug-M11-fetches-push-each-other-out.md), after the first fix of L16.

**How it showed.** A validator missed 18 blocks of 12 MB, and came back on 30 Mbps with its own directory. It was not ready for a minute, though all three peers had them. `1192605` was ready at once.

**The cause.** An absence looked just like an old backup, after which an operator must wait.

**The fix.** The file `refilled` shows that a directory has had its custody, and is no copy. Such a node does not wait for a missed block that over two thirds of the validators and of the stake list as whole.
A snapshot can put the file back too. But then the second node that is put back finds too few holders, and waits, so a rolling restart still loses no block that most hold ([N-list2](bug-N-list2-a-backup-restored-in-place.md)).

**Test.** `a_node_that_has_kept_its_disk_does_not_wait_for_blocks_that_most_others_have` and `nothing_is_lost_though_all_nodes_are_wrong_about_that`, in `swarm/tests/inventory.rs`.

**What it cost.** One small file, which earlier releases leave alone. After a snapshot, a ready node may still be fetching.
