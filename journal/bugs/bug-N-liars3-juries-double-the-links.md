# N-liars3: juries double the links of a network that starts

**How it showed.** `attacks/dead-proposer-dial-storm` broke its bounds of 200 links, and 120 on average, with 236 and 149. Before [the jury](bug-N-sync2-liars-and-slow-links-took-a-new-nodes-turns.md) it had 181 and 93 (simulated).

**Cause.** All 400 validators start together. Each dialled its jury within a second, and both ends kept each of those links for over 2 s.

**Fix.** A juror's link is given up once it has answered, and the other end gives up a new link when its dialler does. A node with a clock, and with no turn near or just past, dials eight jurors a second, and no longer 32.

**Test.** That scenario, unchanged.

**Cost.** Such a node needs over 3 s to hear its jury, so it is ready 3 s after the first answer, where it was after 1 to 2 s. It signs nothing in that time anyway, and hurries when its turn comes near.

**What failed.** Either half alone: giving links up left 212 and 135, and four dials a second 218 and 114. Putting those dials off made them meet the next proposer's, with 233.
