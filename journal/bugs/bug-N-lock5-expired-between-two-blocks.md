# N-lock5: a follower called a backlog expired between two of its blocks

**Who found it.** A tester, in the mend of [N-reach3](bug-N-reach3-expired-in-a-backlog-or-a-hop-further.md).

**How it showed.** A client read old blocks 32 at a time, from an upstream on 10 Mbps. About one in fifty was called expired before it came.

**The cause.** A root that an upstream has shown counted as waiting only while another block gained. None does between one's verdict and the next one's first chunk.

**The fix.** If nothing of it has come yet, it also counts for 2 s after another awaited block has been gathered.

**Test.** `it_calls_none_expired_between_two_blocks`, in `follower/tests.rs`.

**What it cost.** A block of which an upstream has only the header is `catching_up` for as long as other old blocks keep coming.
