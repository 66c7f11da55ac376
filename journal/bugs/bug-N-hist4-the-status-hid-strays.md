# N-hist4: the status hid the supplied blocks that were still to be fetched

**Who found it.** A random history, after the second fix of [L16](bug-L16-ready-before-custody-is-back.md), which caused it.

**How it showed.** An emptied node had 700 of its peers' supplied blocks to fetch, and `to_fetch` stayed under 33. They also took the room for blocks that peers want, so such a supply was only lent.

**The cause.** Only the 16 strays of each peer that were under way were gaps. And each counted as any other stand-in.

**The fix.** The status counts those that wait too, and strays count only against their own room.

**Test.** `the_status_counts_them_all_and_they_take_no_room_from_what_peers_want`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.

**Still open: the pace.** Each block costs its lister's link a Watch and a Want. That is 3 of the 150 a second that a search may have of the 200 that a peer allows, and Sync takes some too.
So 600 small blocks take 14 s from one lister. They took 18 s until [N-hist16](bug-N-hist16-a-stray-cost-its-link-too-much.md). Asking only the lister at first gained an eighth with two listers and nothing with one, and was not kept.
And the smallest block takes 14 kB on the wire, so 10 Mbps bring under 90 a second.
To go faster takes a message that asks for many blocks, or a higher limit, which earlier releases would not honour. `known_issue_n_hist4_…`, in `swarm/tests/pace.rs`, shows it.
The wait for blocks that nobody has any more is [N-hist9](bug-N-hist9-waits-began-with-a-blocks-turn.md).

Since a node that has only restarted takes young strays too ([N-list2](bug-N-list2-a-backup-restored-in-place.md)), this failed 3 in 100 random histories, all with `floods`.
Those in which only 2 to 10 blocks came in a second (130199, and 100008 with `--long`) were [N-hist15](bug-N-hist15-trains-could-not-raise-an-estimate.md), and now pass.
History 151023 `--with floods,kills,lost_disks` still fails: it has 1,600 blocks to fetch over 10 Mbps, beside its clients' gets.
