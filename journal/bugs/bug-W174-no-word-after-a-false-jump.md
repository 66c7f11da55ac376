# W174: after a false jump no empty slot is abandoned

**Found by** the test of the proposer's word.

**How it showed.** A restart had undone the jump, and every empty slot was *missing*. The proposer's signed word had caused this.

**Cause.** A process took the highest slot that the chain had ever reached for that of its start.

**Fix.** It ignores one that is over a retention ahead.

**Test.** Its script, and `a_proposer_gives_its_word_after_a_restart_has_undone_a_false_jump`.

**Cost.** None.
