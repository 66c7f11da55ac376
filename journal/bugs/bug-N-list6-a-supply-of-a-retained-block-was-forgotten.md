# N-list6: an emptied node forgot the supply of a block that it also had under its slot

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** A block of slot 1 was supplied to all in slot 90. After a rolling restart with empty directories nobody had it in slot 130.

**The cause.** A stray was skipped if its root was kept under any slot, however soon that would expire.

**The fix.** It is skipped only if the root is kept for as long as its lister has left.

**Test.** `a_supply_of_a_block_that_is_still_retained_lasts_from_its_own_slot`, in `swarm/tests/inventory.rs`.

**What it cost.** Such a block is saved twice, as it was before the disk was emptied.
