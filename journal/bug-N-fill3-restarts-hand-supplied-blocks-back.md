# N-fill3: each quick rolling restart saves supplied blocks again (open)

**Who found it.** A tester.

**How it showed.** Eight blocks were supplied to two of seven validators, and all were restarted in turn with their disks. Each round added a copy everywhere: twelve times the disk after six.
The blocks outlive their retention by as long as that goes on. It ends with a pause between rounds of more than the leeway.

**The cause.** It came with the second fix of [N-list2](bug-N-list2-a-backup-restored-in-place.md), by which a node that restarts takes its peers' young stand-ins. The disk does not say that a stand-in is a stray, nor for how long its first holders owed it.
So after a restart a copy is listed as if it had been supplied when it was saved. The next node's own copy is older, and it cannot tell this from a supply that a snapshot has cost it.

**The fix.** None. To skip a block that is held already would lose such a supply early, and undoing N-list2's fix would lose all of them.
It takes a mark on the disk with the inherited lease, which would mend [N-hist10](bug-N-hist10-strays-take-the-peers-room-after-a-restart.md) too.

**Test.** `known_issue_n_fill3_…`, in `swarm/tests/pace.rs`.
