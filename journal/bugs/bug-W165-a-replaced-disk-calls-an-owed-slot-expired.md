# W165: by the clock, a replaced disk called an owed slot expired

**Found by** the test of operators' procedures.

**How it showed.** After a lowered retention, the proposer's new disk was ready without a block that its peers still owed.

**Cause.** That of L63.

**Fix.** That of L63.

**Test.** Those of L63.
