# C136: a liar that named a later slot stalled a drain

**Found by** random faults beside a lying validator.

**How it showed.** One of six validators claimed slot 800. A node with a recent supply did not finish its drain. Before the fix of L68 it did.

**Cause.** A node that drains gives a pin the slot that one validator claims. The fix of L68 took that for a named slot, and waited for it.

**Fix.** That of [L71](bug-L71-a-drain-cuts-a-slot-that-one-node-was-told.md): confirmers take the slot, so nobody waits.

**Test.** Its script, and `a_validator_that_claims_a_later_slot_holds_up_no_drain`.

**Cost.** None more.
