# N-hist4: the status hid the supplied blocks that were still to be fetched

**Who found it.** A random history, after the second fix of [L16](bug-L16-ready-before-custody-is-back.md), which caused it.

**How it showed.** An emptied node had 700 of its peers' supplied blocks to fetch, and `to_fetch` stayed under 33. They also took the room for blocks that peers want, so such a supply was only lent.

**The cause.** Only the 16 strays of each peer that were under way were gaps. And each counted as any other stand-in.

**The fix.** The status counts those that wait too, and strays count only against their own room.

**Test.** `the_status_counts_them_all_and_they_take_no_room_from_what_peers_want`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.

**Still open: the pace.** Each block costs its lister's link a Watch, a Want and a Stop. That is 4 of the 150 a second that a search may have of the 200 that a peer allows, and Sync takes some too.
So 700 small blocks take 21 s from one lister, and 16 s from two. Asking only the lister at first gave 14 s for two and nothing for one, and was not kept.
To go faster takes a message that asks for many blocks, or a higher limit, which earlier releases would not honour. `known_issue_n_hist4_…`, in `swarm/tests/pace.rs`, shows it.
The wait for blocks that nobody has any more is [N-hist9](bug-N-hist9-waits-began-with-a-blocks-turn.md).

Since a node that has only restarted takes young strays too ([N-list2](bug-N-list2-a-backup-restored-in-place.md)), this fails 3 in 100 random histories, all with `floods`: 130009, 130032 and 130059, and with `--also extras` 130136, 130140, 130180 and 130199.
In 130199 ten blocks came in a second, which was [N-hist15](bug-N-hist15-trains-could-not-raise-an-estimate.md).
The headers of stand-ins of the current slot are also refused after their fetch, which costs the link as much again.
History 100008 with `--long` fails so too. Three of five validators miss 85 to 130 blocks across a cut or a pause, and get 2 to 5 a second while slots of 500 ms go on.
That has not been traced, nor run on idle cores. With such slots each is under its proposer's cap all the time, which leaves little for questions.
