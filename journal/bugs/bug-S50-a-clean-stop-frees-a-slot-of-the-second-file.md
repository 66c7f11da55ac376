# S50: a clean stop frees a slot that the second guard file has

**Found by** the test of signing.

**How it showed.** A node signed a told slot in a cut, crashed, and lost its data directory. It started, and stopped cleanly. A new host signed that slot again.

**Cause.** The start took the last signed slot from the data directory alone, and the release was made from that.

**Fix.** `GuardFiles` owns all guard files of the host, and gives the protocol the last slot of any. A second file takes in the first one's slots at each start.

**Test.** `test_a_clean_move_after_a_wipe_…` in `tests/regressions/signing/test_both_guard_files.py`.

**Cost.** A start reads up to five small files, and may sync once more.
