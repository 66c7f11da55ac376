# N-gate3: the Go client gave up on an answer that was cut short, and a pause of the node cut it

**Who found it.** A tester.

**How it showed.** A node was killed and restarted, or suspended for 12 s, while it sent blocks of 16 MB. `Get` returned "unexpected EOF" with a part of the block, though its context had ten minutes left.

**The cause.** The client repeated a call only until it had the answer's head. And a node that woke from a pause took a write that had been blocked as the pause began for a client that had not read for 10 s.

**The fix.** The client repeats the whole call, and returns no bytes with an error. The node gives the socket another 0.1 s before it judges (see also [N-lock2](bug-N-lock2-a-pause-of-just-ten-seconds.md)).

**Tests.** `TestAnAnswerThatIsCutShortIsAskedForAgain`, and `a_pause_of_the_node_does_not_make_a_reader_slow` in `http/connections.rs`.

**Cost.** A stalled connection is closed 0.1 s later.
