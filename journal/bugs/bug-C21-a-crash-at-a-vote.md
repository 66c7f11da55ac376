# C21: the CometBFT example halts after a crash at a vote

**Who found it.** A tester.

**How it showed.** Two validators of four were killed just after signing a prevote. After the restart they logged `conflicting data`, and the round never ended.

**The cause.** CometBFT asks `ProcessProposal` again after a crash. The answer depended on what had arrived, so it could differ, and the signer refuses a second vote.

**The fix.** Each answer is saved before it is given, and a restarted application repeats a height's answers in their order. One answer for each block would not do: a validator that rejected a block once must be able to accept it when it is proposed again.

**Tests.** `TestAProposalGetsTheSameAnswerAfterACrashAndANewOneInALaterRound`.

**What it cost.** One more synced file before each vote.
