# C56: a CometBFT validator stops for good after its sidecar's disk was full

**How it showed.** The test of the connectors found it. CometBFT logged CONSENSUS FAILURE, and executed nothing more.

**Cause.** `settle` returned the 507 for a validator set, and `begin` did not tell the slot after it.

**Fix.** `begin` goes on, and gives the set again next time. `settle` tries again after any error that may pass.

**Test.** `examples/cometbft/recovery_test.go`.

**Cost.** None.
