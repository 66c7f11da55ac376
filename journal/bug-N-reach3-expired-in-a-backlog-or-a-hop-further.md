# N-reach3: a follower called a block expired in a backlog (mended), or while its upstream fetched it (open)

**Who found it.** A tester, in the mend of [N-port2](bug-N-port2-a-follower-called-a-coming-block-expired.md).

**How it showed.** Of 30 old blocks that a client asked for at once, with their slot, half were called expired before they came. So was a block that the upstream was itself still fetching.

**The cause.** A follower asks for eight blocks at a time, and only those that it had been shown counted as waiting. An upstream that has no chunk yet sends nothing.

**The fix.** While an old block gains, and for a second after it, no root that was asked for before that gain is called expired.

**Test.** `nor_one_of_a_backlog_that_it_has_yet_to_be_shown`, in `follower/tests.rs`.

**What is left.** An upstream that is fetching looks just like one that has only the header, and will never have more. To wait for both would never call a half-sent block expired, as in N-keep1.
Telling them apart takes a new message, which has not been tried. The slot is past retention in either case, and a later get has the block. Test: `known_issue_n_reach3_…`.
