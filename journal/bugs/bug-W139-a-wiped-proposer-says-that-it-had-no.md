# W139: a wiped proposer says that it had no block

**Who found it.** The test of the fixes to answers.

**How it showed.** Its block was at one validator, which was down. Readers were told *abandoned*.

**The cause.** Its new disk's list spoke for the old one.

**The fix.** An emptied node that finds earlier blocks treats its old disk as a twin, as for W134.

**Tests.** `a_wiped_proposer_does_not_speak_for_its_earlier_slots`.

**What it cost.** Nothing.
