# O58: a client's publish ends with `wrong_time` and no cause

**Found by** the test that followed the manual.

**How it showed.** While the node waited for its key, the Python client said "publish during the slot".

**Cause.** It repeated the 503 until the slot was over, and gave only the last answer. So did the Go client.

**Fix.** Both give that `wrong_time` the reason and message of the last refusal that had one.

**Test.** `test_the_python_client_…` in `tests/regressions/operation/test_watching.py`, and `TestAPassedSlotKeepsItsCause` in `clients/go`.

**Cost.** None.
