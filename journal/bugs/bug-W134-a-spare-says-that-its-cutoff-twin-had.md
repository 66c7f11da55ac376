# W134: a spare says that its cut-off twin had no block

**Who found it.** The test of the fixes to answers.

**How it showed.** Readers were told *abandoned*, and later got the block.

**The cause.** Whichever process had the link spoke for the key.

**The fix.** A process says from which slot on it has had no twin. Earlier slots end with *missing*.

**Tests.** `a_process_that_has_taken_over_does_not_speak_for_its_twins_slots`.

**What it cost.** One more number in a list's coverage.
