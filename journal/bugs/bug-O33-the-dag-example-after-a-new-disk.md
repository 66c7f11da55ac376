# O33: the DAG example did not run after a disk was replaced

**Found by** the test of clients and connectors.

**How it showed.** It timed out before its first round.

**Cause.** It waited for readiness before it told any slot, and a node that is behind is not ready.

**Fix.** It tells the slot first.

**Test.** Its script.

**Cost.** None.
