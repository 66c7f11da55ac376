# W137: a joiner that is asked while it starts answers from older lists

**Who found it.** The test of the fixes to answers.

**How it showed.** It gave 404 for a block that was certified before the question.

**The cause.** A call asked for fresh lists only if the node was in touch when the call began.

**The fix.** It looks again before each try.

**Tests.** None but the script.

**What it cost.** Nothing.
