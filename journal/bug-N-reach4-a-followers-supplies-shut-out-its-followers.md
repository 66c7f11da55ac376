# N-reach4: a follower's supplied blocks shut out its followers (open)

**Who found it.** A tester, in the mend of [N-port3](bug-N-port3-a-followers-gets-shut-out-its-followers.md).

**How it showed.** A follower's chain supplied it with 210 old blocks. Until those expired, its own follower got no other old block, and said *missing*.

**The cause.** A search for a follower begins only while half of the room for supplied blocks is free, since the chain may answer it with one more. A validator then carries the block without saving it, but a follower cannot.

**Not mended.** Leaving supplies out of that count would let followers take room that is promised to the chain, and have its supplies refused.

**Test.** `known_issue_n_reach4_…`, in `follower/tests.rs`.

**What to do.** Give such a follower a validator as a further upstream.
