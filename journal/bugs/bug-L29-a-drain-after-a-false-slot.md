# L29: a drain after a false slot hands nothing over

**Who found it.** The test of the operator's procedures.

**How it showed.** One node was told slot 5000 in slot 5. Its drain ended at once, and the wipe lost a supplied block.

**The cause.** Debts expired by the node's own slot.

**The fix.** A debt expires only once peers have passed its slot.

**Tests.** `a_false_slot_ends_no_debt`.

**What it cost.** Nothing.
