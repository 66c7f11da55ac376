# O27: Go's `Stream` of a block that was too large used up its slot

**Found by** the test of the fixes to commands and clients.

**How it showed.** A smaller block for that slot then got `already_signed`.

**Cause.** The pipe of C66's fix hid the length, so the node could not refuse before it opened the stream.

**Fix.** The request declares the length of a reader in memory.

**Tests.** `TestAStreamOfAKnownLengthDeclaresIt` in `clients/go/faults_test.go`.

**Cost.** None.
