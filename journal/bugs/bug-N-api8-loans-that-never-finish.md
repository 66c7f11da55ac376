# N-api8: lent blocks never reach a follower on a slow link

**Who found it.** A tester.

**How it showed.** A follower asked for six blocks that its upstream could only lend, each of which took over 15 s. None came in 350 s.

**The cause.** A loan that was 15 s old made way for the next, even if that was for the same asker. The next feed of its root began at the first chunk again, gained nothing, and was given up.

**The fix.** A loan that is in use never ends for its own borrower's next. The follower also keeps what it has ([N-api9](bug-N-api9-a-queued-block-is-given-up.md)).

**Tests.** `a_loan_that_is_in_use_does_not_end_for_the_same_peers_next`.

**What it cost.** All followers of a node count as one borrower, so one that draws its loans slowly delays the others' loans.
