# N-time2: a ration hides a block from those who asked before it began

**How it showed.** In search seed 7302410, among honest nodes, one with an empty cache took 3.1 s for 146 kB that its lane-mates had after 0.04 s (simulated).

**Cause.** It sent Watch while they were still gathering parity, and had no ration. Their rations began with their verdicts, and dealt parts only to watchers that the ration itself had seen.
Other watchers are told nothing while a ration lasts, and one that has held nobody back never ends. So the node waited for the proposer to raise its limit three times.

**Fix.** The transfer remembers its watchers, with or without a ration.

**Test.** `items/empty-cache-asks-before-its-peers-have-mended`, which now takes 0.1 s. It rests on the timing of its seed; the router's tests, which have no delays, did not show the bug.

**Cost.** None.
