# C59: the manual's sample for old blocks ends a chain whose disk is full

**How it showed.** The test of the connectors found it. The chain's loop ended with `NotSaved`.

**Cause.** The sample let only two errors pass.

**Fix.** It returns only `Stopped`, and logs the others.

**Test.** Its script in `tests/bugs`.

**Cost.** None.
