# O18: the DAG example cannot run again after its nodes restart

**How it showed.** The test of the proofs found it. It died with "slot 5 already has the block".

**Cause.** It took a restarted node's low guess for the chain's slot.

**Fix.** It goes on without a vertex whose slot is used, and counts only the rounds that have a quorum.

**Test.** Its script in `tests/bugs`.

**Cost.** None.
