# W227: a wiped node streams other bytes in a slot that it has signed

**Found by** the test of signing.

**How it showed.** A reader got all 300 kB of a stream, and only its end was refused.

**Cause.** Only the first guard file was asked whether the slot had a root.

**Fix.** Every guard file refuses a stream in a slot that has a root.

**Test.** `test_a_wiped_node_streams_…` in `tests/regressions/signing/test_both_guard_files.py`, and `a_stream_is_refused_…` in `guard/second.rs`.

**Cost.** None.
