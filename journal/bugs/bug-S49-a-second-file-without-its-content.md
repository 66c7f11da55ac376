# S49: a second guard file that has lost its content still inherits marks

**Found by** the test of the claims.

**How it showed.** A node signed while cut off, crashed, and lost its data directory. Its second guard file was truncated, zeroed or overwritten by an older copy. It signed the told slot again.

**Cause.** A mark names that file by its creation time alone.

**Fix.** None yet. The file needs a random name and a serial number in its content, which the mark must carry.

**Test.** `test_a_second_file_that_has_lost_…` in `tests/regressions/signing/test_inherited_marks.py`, which is expected to fail.

**Cost.** None.
