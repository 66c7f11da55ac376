# C66: Go's `Stream` outlasts its deadline and its node

**How it showed.** The second test of the clients and connectors found it. With an idle source, the call never returned.

**Cause.** net/http waits for a blocked `Read` of the body.

**Fix.** The body goes through a pipe, which is closed when the context or the connection ends. `ReadStream` now gives up on a node that falls silent in mid-stream, 30 s after its timeout, and gives `io.ErrUnexpectedEOF` for a stream that is cut.

**Test.** `clients/go/faults_test.go`.

**Cost.** One more copy of the bytes.
