# C514: while CometBFT stands still, a wiped sidecar gets no sets

**Found by** the test of the connectors, on real processes.

**How it showed.** The node said `outvoted` until the next round.

**Cause.** The example gave sets and slots only at a new round, and its wait for a decided payload had no deadline.

**Fix.** It tells the last round again when the node's events restart, and that wait begins again every 10 s.

**Test.** `TestANodeThatRestartsInAHaltIsToldItsSetsAndRoundAgain`.

**Cost.** None.
