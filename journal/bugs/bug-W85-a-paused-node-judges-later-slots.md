# W85: a paused node judged certificates of the slots that it had slept through

**Found by** the test of the fixes to validator sets.

**How it showed.** It was paused over a change of set, woke cut off, and said 422.

**Cause.** Its peers' word counted until the slot in which it noticed their silence.

**Fix.** A pause ends that word at once, and it then covers only the slots before the last step.

**Tests.** `tests/bugs/sets/a_paused_node_judges_certificates_of_the_slots_that_it_slept_through.py`.

**Cost.** After a pause of a second, verification waits for a quorum's lists.
