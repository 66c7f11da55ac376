# W79: a forked Python client gives another root's block

**How it showed.** The second test of the clients and connectors found it. In a `multiprocessing.Pool`, `get` returned the bytes that another process had asked for.

**Cause.** The children shared the idle connections of their parent.

**Fix.** A process uses only the idle connections that it has opened.

**Test.** `clients/python/tests/test_faults.py`.

**Cost.** None.
