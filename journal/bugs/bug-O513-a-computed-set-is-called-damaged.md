# O513: a set with computed turns is called damaged at each restart

**Found by** the test of the connectors, on real processes.

**How it showed.** A sound Simplex validator warned that a set was lost, damaged or unfit.

**Cause.** Such a set cannot be saved, and its placeholder reads as damage.

**Fix.** A start does not warn if only placeholders are lacking. The status still names the set until the chain gives it.

**Test.** `a_set_with_computed_turns_is_not_called_damaged_at_a_restart`.

**Cost.** None.
