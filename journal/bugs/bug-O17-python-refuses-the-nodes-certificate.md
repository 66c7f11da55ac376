# O17: the Python client refuses the node's own certificate

**How it showed.** The test of the clients found it. A certificate from an intermediate authority gave `CERTIFICATE_VERIFY_FAILED`.

**Cause.** By default, OpenSSL trusts only certificates that sign themselves.

**Fix.** With a `ca_file`, the client sets `VERIFY_X509_PARTIAL_CHAIN`.

**Test.** Its script in `tests/bugs`.

**Cost.** None.
