# W228: a node whose second guard file takes no writes is ready

**Found by** the test of signing.

**How it showed.** The folder turned read-only. Every publish gave 507, and readiness, the metrics, the log and `doctor` said nothing.

**Cause.** Nothing kept the error. The probe before a turn used a descriptor that was still writable.

**Fix.** The file keeps its last error, which all four report. A probe opens the file as a reservation does, and is repeated twice a second after an error.

**Test.** `test_a_node_that_cannot_write_…` in `tests/regressions/signing/test_both_guard_files.py`, and `a_file_that_cannot_be_opened_…` in `guard/second.rs`.

**Cost.** None.
