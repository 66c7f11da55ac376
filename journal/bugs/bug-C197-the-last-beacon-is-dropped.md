# C197: a spare takes over 3 s after a clean stop, and not at once

**Found by** the test of the operator's tools.

**How it showed.** When the active node was idle at its stop, 46 of 55 handovers took 2.5 to 4.3 s.

**Cause.** The last beacon and the close of the connection came in one batch. A peer removed the session first, with the beacon that it should have passed on.

**Fix.** A session's frames for twins are passed on before it is removed.

**Test.** `test_a_spare_takes_over_at_once_…` in `tests/regressions/signing/test_prompt_handovers.py`.

**Cost.** None.
