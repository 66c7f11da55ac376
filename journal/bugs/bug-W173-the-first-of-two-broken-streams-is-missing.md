# W173: the first of two broken streams is never abandoned

**Found by** the test of the proposer's word.

**How it showed.** After a crash with two streams open, the readers of the first were told *missing*. The proposer's signed word had caused this.

**Cause.** The next process spoke only for the last reserved slot.

**Fix.** It speaks for every reserved slot that has no root on record.

**Test.** Its script, and `a_restart_abandons_both_of_two_open_streams`.

**Cost.** None.
