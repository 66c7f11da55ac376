# C219: verifying a certificate never ended while reads hung

**Who found it.** The test of the clients.

**How it showed.** After four reads of chunks had hung, `POST /v1/certificates/verify` gave no answer, for a set that was in memory.

**The cause.** It waited, with no timeout, for one of the permits for reads.

**The fix.** It has permits of its own.

**Tests.** `test_a_certificate_is_verified_while_reads_of_chunks_hang`.
