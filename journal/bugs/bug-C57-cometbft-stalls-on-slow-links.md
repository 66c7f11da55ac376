# C57: a CometBFT chain stalls if a payload takes over 5 s

**How it showed.** The test of the connectors found it. At 5 Mbps every round failed.

**Cause.** The advice counted only during a backlog, which was over before the next round. The wait never grew.

**Fix.** After a failed round a payload keeps to the advice, and each round's vote waits a second longer.

**Test.** `examples/cometbft/recovery_test.go`.

**Cost.** A withheld payload costs more in later rounds.
