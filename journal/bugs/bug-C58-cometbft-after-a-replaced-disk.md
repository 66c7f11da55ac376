# C58: a CometBFT validator cannot propose after its disk is replaced

**How it showed.** The test of the connectors found it. The emptied node stayed unready, and lost every turn.

**Cause.** The application remembered what an earlier disk was given, and gave only two sets.

**Fix.** It gives the sets of all retained slots, and again after each `lagged`, which every restart of the node raises.

**Test.** `examples/cometbft/recovery_test.go`.

**Cost.** A few more calls after a restart.
