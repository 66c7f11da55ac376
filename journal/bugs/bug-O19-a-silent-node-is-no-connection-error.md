# O19: Python's `read_stream` raises `TimeoutError` for a silent node

**How it showed.** The second test of the clients and connectors found it. A paused node did not give the promised `ConnectionError`.

**Cause.** Only some errors were converted.

**Fix.** Every stream converts them, as it opens and as it is read. A slice that is cut short is not given.

**Test.** `clients/python/tests/test_faults.py`.

**Cost.** None.
