# W135: a cut in mid-stream is called abandoned (open)

**Found by** the test of the fixes to answers.

**How it showed.** A streaming proposer was cut off for 10 s. Readers were told *abandoned*, and the block was certified later.

**Cause.** A reader that has had a slice takes the proposer's silence for its end.

**Why it is open.** [The node cannot tell the two histories apart](../answers-that-remain-wrong.md).

**Test.** Its script, which is expected to fail.
