# N-fill1: a node aborted when the slot of a block on loan expired

**Who found it.** A tester, in the attack on the fix of [N-back11](bug-N-back11-a-fast-chain-outran-a-carried-block.md), which brought it.

**How it showed.** A chain lent a block, and then told 100 slots within 5 s. The process died of a panic.

**The cause.** A record that was pruned stayed in the table of loans for a moment. The new code looked up the record of each loan.

**The fix.** A record leaves that table with all the others.

**Test.** `a_loan_whose_slot_has_expired_is_none_any_more`, in `catalog/tests.rs`.

**What it cost.** Nothing.
