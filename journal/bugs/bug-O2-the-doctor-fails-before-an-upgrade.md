# O2: the doctor fails before an upgrade

**Found by** the test of the operator's tools.

**How it showed.** The new program's doctor failed every healthy host.

**Cause.** A peer of another wire version counted as silent.

**Fix.** It counts as reached, with a warning.

**Test.** Its script, which needs the earlier release.

**Cost.** None.
