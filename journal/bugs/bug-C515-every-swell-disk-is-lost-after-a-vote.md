# C515: CometBFT halts for good if every Swell disk is lost after a vote

**Found by** the test of the connectors, on real processes.

**How it showed.** The chain decided a payload that nobody had.

**Cause.** The example archived a payload only once it was decided.

**Fix.** It archives before it votes, and deletes a height's other payloads.

**Test.** `TestAPayloadThatHasAVoteOutlastsEverySwellDiskAndAnUndecidedOneIsDeleted`.

**Cost.** The archive's syncs move from the execution to the vote. A crash can leave an undecided payload there.
