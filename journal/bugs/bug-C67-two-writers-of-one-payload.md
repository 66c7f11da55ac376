# C67: CometBFT validators exit when they repair the same payload

**How it showed.** The second test of the clients and connectors found it. Replaying validators with damaged archives ended with "error during handshake".

**Cause.** `repair` and `settle` wrote one temporary file at once. `settle` gave the failed rename to CometBFT, which stops at any error.

**Fix.** The archive writes one payload at a time. `settle` tries a failed write again.

**Test.** `examples/cometbft/recovery_test.go`.

**Cost.** None.
