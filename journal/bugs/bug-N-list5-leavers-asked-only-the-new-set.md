# N-list5: emptied leavers asked only the new set

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** Four validators were replaced, and a fast chain ran on with no blocks. Each leaver was emptied in turn, and their 20 blocks were lost within their ten minutes.

**The cause.** An outrun set was taken into use again, and dialled, only once some link had said that it held a block.

**The fix.** An emptied node does that whatever its links hold.

**Test.** `leavers_keep_what_a_fast_chain_has_outrun_though_the_new_set_has_nothing`, in `swarm/tests/inventory.rs`.

**What it cost.** With told slots and an expired set, an emptied node is ready 1.5 s later at least.
