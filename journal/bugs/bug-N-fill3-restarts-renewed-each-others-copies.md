# N-fill3: each plain rolling restart saved the supplied blocks once more

**Who found it.** A tester, in the attack on the second fix of [N-list2](bug-N-list2-a-backup-restored-in-place.md), which brought it.

**How it showed.** Eight blocks were supplied to two of seven, and six rolling restarts followed with no pause. The disks had 12 times as much.

**The cause.** A node that has restarted lists a copy that it had taken with that copy's own lease. That was longer than the next node's, which saved the block again, and so on.

**The fix.** A node that has kept its disk saves a block again only if a peer's lease is longer by half a retention.

**Test.** `a_restart_saves_none_again_for_a_peers_copy_that_is_only_somewhat_younger`, in `swarm/tests/inventory.rs`.

**What it cost.** If snapshots put back all who were supplied with a block a second time, it can go up to half a retention early. That is part of N-list2. Rounds that each take over half a retention, with no pause, still renew the copies, of which there are then two.
