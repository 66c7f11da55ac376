# W135: a cut in mid-stream is called abandoned

**Found by** the test of the fixes to answers.

**How it showed.** A streaming proposer was cut off for 10 s. Readers were told *abandoned*, and the block was certified later.

**Cause.** A reader that has had a slice takes the proposer's silence for its end.

**Fix.** *Abandoned* needs [the proposer's signed word](../a-proposers-word.md), also after a slice. Such a reader waits 12 s for the proposer, and is then told *missing*.

**Test.** Its script, and `a_stream_whose_proposer_has_gone_is_abandoned_only_once_it_is_back`.

**Cost.** A dead proposer's broken stream ends 12 s later, and is called abandoned only once that proposer is back.
