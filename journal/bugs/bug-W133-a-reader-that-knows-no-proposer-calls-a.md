# W133: a reader that knows no proposer calls a cut-off one's block abandoned

**Who found it.** The test of the fixes to answers.

**How it showed.** The node had restarted, and so forgotten the slot's name.

**The cause.** With no proposer to ask, the fix of W70 took the slot for empty.

**The fix.** Such a reader is told *missing*.

**Tests.** `a_slot_whose_proposer_was_never_named_is_missing`.

**What it cost.** So is the reader of a round that never began.
