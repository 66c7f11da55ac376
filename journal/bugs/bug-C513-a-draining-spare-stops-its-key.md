# C513: a spare that was left draining stops its key

**Found by** the test of the operator's manual, on real processes.

**How it showed.** It passed `--wait-ready` and `doctor`. At the active node's next restart it took the key, published nothing, and kept it.

**Cause.** Neither the check of a sound spare nor the rule for yielding knew of drains.

**Fix.** Both do. Only a drain that has lasted since a standby yields, since a standby cannot end one.

**Test.** `test_a_spare_that_was_left_draining_does_not_stop_its_key`.

**Cost.** The key loses about 4 s.
