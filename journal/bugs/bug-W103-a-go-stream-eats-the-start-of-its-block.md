# W103: a Go stream that reached no node ate the start of its block

**Found by** the test of the commands and clients, in the fix of [C66](bug-C66-a-go-stream-outlasts-its-node.md).

**How it showed.** After a refused connection, a second `Stream` with the same reader signed 67,232 of 100,000 bytes, with no error.

**Cause.** The copy into the pipe began before there was a connection.

**Fix.** It begins when net/http first reads the body.

**Tests.** `TestAStreamThatReachesNoNodeReadsNothing`, which fails without the fix.

**Cost.** None.
