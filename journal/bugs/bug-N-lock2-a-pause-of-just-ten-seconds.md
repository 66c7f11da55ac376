# N-lock2: a pause of just ten seconds still cut an answer

**Who found it.** A tester, in the fix of [N-gate3](bug-N-gate3-an-answer-cut-short-was-not-asked-again.md).

**How it showed.** A node was suspended for 10.0 s while its clients read blocks. Six calls failed in four pauses.

**The cause.** That fix looked at the socket again only if the timer was 0.1 s late. After such a pause it is on time.

**The fix.** The socket always gets another 0.1 s.

**Test.** `a_pause_of_the_node_does_not_make_a_reader_slow`, in `http/connections.rs`.

**Cost.** A stalled or idle connection is closed 0.1 s later.
