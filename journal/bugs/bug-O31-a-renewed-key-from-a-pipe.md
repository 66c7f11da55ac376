# O31: a renewed key from a pipe

**Found by** the test of the commands.

**How it showed.** With its TLS key in a named pipe, a node took no certificate that had a new key.

**Cause.** C62's fix remembered a pipe's first secret for good.

**Fix.** A reload reads the pipe again if the remembered key does not suit the certificate.

**Test.** `remote::a_renewed_key_is_taken_from_a_pipe`.

**Cost.** Such a reload waits up to 5 s for the writer.
