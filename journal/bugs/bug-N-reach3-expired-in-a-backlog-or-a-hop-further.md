# N-reach3: a follower calls a block expired in a backlog, or while its upstream fetches it (mended, but for a rest)

**Who found it.** A tester, in the mend of [N-port2](bug-N-port2-a-follower-called-a-coming-block-expired.md).

**How it showed.** Of 30 old blocks that a client asked for at once, with their slot, half were called expired before they came. So was a block that the upstream was itself still fetching.

**The cause.** A follower asks for eight blocks at a time, and only those that it had been shown counted as waiting. And it took the signer of a stand-in for the block's proposer,
who gets no stripe. So that upstream sent nothing until it had all.

**The fix.** While old blocks keep coming, a root that had to wait for its turn is not called expired until a second after it was first asked for. Sparing every root
[had hidden every *expired*](bug-N-close1-a-reader-hid-expired-at-a-follower.md). The signer of a stand-in gets a stripe, so the follower gains as its upstream does.

**What is left.** An upstream that has yet to get any chunk looks just like one that never will. To wait for both would never call a half-sent block expired, as in N-keep1,
and telling them apart takes a new message. The slot is past retention, and a later get has the block.

**Tests.** `it_calls_no_block_of_a_backlog_expired_before_it_has_asked_for_it`, `an_upstream_that_has_signed_only_a_stand_in_gets_one` and `known_issue_n_reach3_…`, in `follower/tests.rs`.

**What it cost.** In a long backlog, a block that nobody has is `catching_up` until its turn has come.
