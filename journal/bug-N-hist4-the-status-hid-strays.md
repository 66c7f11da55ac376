# N-hist4: the status hid the supplied blocks that were still to be fetched

**Who found it.** A random history, after the second fix of [L16](bug-L16-ready-before-custody-is-back.md), which caused it.

**How it showed.** An emptied node had 700 of its peers' supplied blocks to fetch, and `to_fetch` stayed under 33. They also took the room for blocks that peers want, so such a supply was only lent.

**The cause.** Only the 16 strays of each peer that were under way were gaps. And each counted as any other stand-in.

**The fix.** The status counts those that wait too, and strays count only against their own room.

**Test.** `the_status_counts_them_all_and_they_take_no_room_from_what_peers_want`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing. Small blocks still come at about 40 a second, as in any refill, so those 700 take 18 s.
And a node whose directory is replaced waits for the strays that it had, though their listers may have deleted them since. Giving up 240 such took 28 s (history 38019, `--with rolls --also extras`), where the histories allow 25.
