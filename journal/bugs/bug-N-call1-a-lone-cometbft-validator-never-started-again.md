# N-call1: the CometBFT example with one validator never started again after a crash

**Found by** a tester of the clients.

**How it showed.** The application was killed between a decision and its archive. It then panicked at each of 15 starts. Nothing was lost.

**Cause.** It took itself to be behind, and drew one of no peers to ask for later blocks.

**Fix.** With no peers it asks for none.

**Test.** `TestALoneValidatorSettlesAPayloadThatItHadNotArchivedWhenItCrashed` in `examples/cometbft/faults_test.go`.

**Cost.** None.
