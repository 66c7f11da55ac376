# S48: a clean move frees a slot that was signed far ahead

**Found by** the test of the claims.

**How it showed.** A node signed a told slot over a retention ahead while it was cut off, and went back. It later moved cleanly, and the new host signed that slot again.

**Cause.** A release leaves out false slots, and the successor inherited all the marks of the released process.

**Fix.** At a release, a voter gives the marks of false slots to nobody. A voter that misses the release does not, so most voters must be up at the stop. A process that has signed a false slot releases nothing to its twin when it stands by.

**Test.** `test_a_clean_move_frees_…` in `tests/regressions/signing/test_inherited_marks.py`.

**Cost.** After a move, a key loses a false slot that it had only claimed.
