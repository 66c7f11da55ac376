# N-sync3: peers' stand-ins cost a restarted node a turn

**How it showed.** Two of four real validators had just fetched a supplied block. Another restarted with its disk and said that it was ready, and its publish for the next slot got `catching_up`.

**The cause.** The fix for W2. A peer with a stand-in of a live slot, and no signed header for its root, does not vouch. The node then withholds the slots that it could have signed before it started.

**Still open.** Test: `known_issue_n_sync3_…`. Two remedies were weighed, and not tried. If a fetched stand-in did not count, a peer that had signed a receipt under one could vouch, and signing twice is worse than a lost turn.
If the node were unready meanwhile, a chain that waits for that before it tells the next slot would never go on.
