# C178: above 128 validators, rich ones behind NAT give no vote

**Found by** the test of the claims, before their release.

**How it showed.** A key in a roster of 130 never signed, though 80% or all of the stake ran. Some of that stake had no address.

**Cause.** The richest voters were taken only from the validators with addresses.

**Fix.** They are taken from all, unless the key itself has no address.

**Test.** `tests/regressions/signing/test_voters_behind_nat.py`.

**Cost.** None.
