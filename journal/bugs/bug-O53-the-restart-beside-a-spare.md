# O53: the manual's restart fails for every key with a spare

**Found by** the test that followed the manual.

**How it showed.** The spare took over, and `status --wait-ready 600` at the restarted node failed after ten minutes.

**Cause.** The command knew only readiness.

**Fix.** It also accepts a spare that hears a twin with the key. The manual says to ask that twin too.

**Test.** `test_the_manuals_restart_…` in `tests/regressions/operation/test_watching.py`.

**Cost.** The command no longer shows that a node is the active one.
