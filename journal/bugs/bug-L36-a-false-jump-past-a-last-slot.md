# L36: a false jump deletes blocks if the set names its last slot

**Who found it.** The test of custody.

**How it showed.** All nodes were told slot 1,000,000 in slot 405 of a set that ends with 500. After a restart in the right slot, dozens of certified blocks were on no disk.

**The cause.** The jump was measured to the set's last slot, and that short step was no jump.

**The fix.** A jump is measured to the slot that was told.

**Tests.** `a_restart_undoes_a_false_jump_beyond_the_last_slot_of_a_set`.

**What it cost.** Nothing.
