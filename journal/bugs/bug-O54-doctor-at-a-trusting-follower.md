# O54: `doctor` tells a follower with no chain to delete a validator set

**Found by** the test that followed the manual.

**How it showed.** After any epoch it warned of a set that the roster lacked.

**Cause.** It ignored `trust_upstreams`.

**Fix.** With that setting it does not warn.

**Test.** `test_doctor_does_not_have_…` in `tests/regressions/operation/test_watching.py`.

**Cost.** None.
