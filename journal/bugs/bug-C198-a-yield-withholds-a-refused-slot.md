# C198: a host that yields keeps its spare from a slot that it has only tried

**Found by** the test of the changes to signing.

**How it showed.** A disk failed for some seconds in a told turn, and the publish got 507. The host yielded, and neither host ever signed that slot. The cause came with C189.

**Cause.** The release named the last slot that a publish had begun, though the guard had refused it.

**Fix.** The driver notes each slot just before a header or a slice is signed, and the yield names the last of those.

**Test.** `test_a_passing_disk_fault_…` and `test_a_host_that_yields_…` in `tests/regressions/signing/test_yielding.py`, and `a_process_that_yields_…` in `crates/signing/tests/signer/spares.rs`.

**Cost.** None.
