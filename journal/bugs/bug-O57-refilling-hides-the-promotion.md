# O57: a spare that needs its promotion says `refilling`

**Found by** the test that followed the manual.

**How it showed.** The manual said to wait for that reason, and to do "nothing" for `awaits_promotion`, while the key lost turns.

**Cause.** Symptoms came before all reasons of signing.

**Fix.** `awaits_promotion` comes before them, unless the spare is itself cut off. It has its own row in the manual.

**Test.** `test_a_spare_that_needs_…` in `tests/regressions/operation/test_watching.py`.

**Cost.** None.
