# N-reach3: a follower calls a block expired in a backlog, or while its upstream fetches it (open)

**Who found it.** A tester, in the mend of [N-port2](bug-N-port2-a-follower-called-a-coming-block-expired.md).

**How it showed.** Of 30 old blocks that a client asked for at once, with their slot, half were called expired before they came. So was a block that the upstream was itself still fetching.

**The cause.** A follower asks for eight blocks at a time, and only those that it has been shown count as waiting. An upstream that has no chunk yet sends nothing.

**What was tried, and undone.** No awaited root was called expired while any old block gained. That mended the backlog, but [one reader then hid every *expired*](bug-N-close1-a-reader-hid-expired-at-a-follower.md).
Sparing only the roots that no upstream has been asked for yet should mend both, and has not been tried.

An upstream that is fetching looks just like one that has only the header, and will never have more. To wait for both would never call a half-sent block expired, as in N-keep1.
Telling them apart takes a new message, which has not been tried either. The slot is past retention in each case, and a later get has the block.

**Tests.** `known_issue_n_reach3_…`, in `follower/tests.rs`.
