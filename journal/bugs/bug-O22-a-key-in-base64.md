# O22: Python's `read_stream` mangles a key in base64

**How it showed.** The second test of the clients and connectors found it. A key with `+` got 400.

**Cause.** The query was not encoded.

**Fix.** It is encoded.

**Test.** `clients/python/tests/test_faults.py`.

**Cost.** None.
