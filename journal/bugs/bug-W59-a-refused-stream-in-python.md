# W59: Python reports a stream's refusal as a broken connection

**How it showed.** The test of the clients found it. A builder that wrote for over 10 s after a refusal got `BrokenPipeError`.

**Cause.** The client sent the whole body before it read.

**Fix.** It looks for an answer before each part, and after any failed write.

**Test.** `clients/python/tests/test_faults.py`.

**Cost.** One more read for each part.
