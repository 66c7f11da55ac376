# W256: a node was ready while its disk refused a validator set

**Who found it.** The test of the operator's tools.

**How it showed.** After a reload on a dead disk the status named the fault, and `/readyz` stayed 200 until another write failed.

**The cause.** Readiness asked only the store for faults, and the sets keep their own.

**The fix.** It asks both, and says `file_fault`.

**Tests.** `test_a_node_that_cannot_write_a_set_is_not_ready`.
