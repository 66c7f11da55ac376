# N-lock4: a pause of the node failed uploads, and the Go client did not repeat them

**Who found it.** A tester, beside the fix of [N-gate3](bug-N-gate3-an-answer-cut-short-was-not-asked-again.md).

**How it showed.** A node was suspended for 12 s while its clients sent blocks. Ten of twelve got 408, "the body stopped arriving".

**The cause.** The node counted its own pause against the client, and judged before it had read the socket again. The Go client repeated only after 429 and 503.

**The fix.** An upload gets the same last 0.1 s as an answer. The Go client repeats after 408 too.

**Tests.** `a_pause_of_the_node_does_not_make_an_upload_slow`, in `http/memory.rs`, and `TestABusyNodeGetsTheWholeRequestAgain`.

**Cost.** A stalled upload is refused 0.1 s later.
