# W226: a spare takes the key by a handover that it had missed

**Found by** the test of the operator's tools.

**How it showed.** The active host was stopped, emptied and started again within 3 s, and its spare missed the handover. When that host later crashed, the spare made itself active with no promotion. The grants kept the two apart.

**Cause.** Voters keep the old release, which names the spare's ticket. The spare kept that ticket while it stood by for the next holder.

**Fix.** A spare draws a new ticket for each holder that it hears.

**Test.** `tests/regressions/signing/test_stale_handovers.py`, and `a_missed_handover_…` in `crates/signing/tests/signer/spares.rs`.

**Cost.** A holder that stops within a round trip of its spare's first word of it hands over to a void ticket. The key then needs `swell promote`.
