# W62: the CometBFT example reports a fork when a block keeps to the advice

**How it showed.** The test of the connectors found it. The first shortened payload ended the run.

**Cause.** The check demanded the full length.

**Fix.** It compares only the hashes, which cover every byte.

**Test.** `examples/cometbft/recovery_test.go`.

**Cost.** None.
