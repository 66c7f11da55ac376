# W127: a failed Go stream reads on

**Found by** the test of clients.

**How it showed.** A caller refilled its buffer after a failed `Stream`. The next block was signed without its start.

**Cause.** The fix of C66 copied from the block in a goroutine that could outlive the call.

**Fix.** `Stream` waits for that copy if the block is in memory, and starts none after it has returned.

**Tests.** `TestAFailedStreamLeavesItsBufferAloneOnceItHasReturned`.

**Cost.** None. One `Read` of any other source can still be under way, since it may never end.
