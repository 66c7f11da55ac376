# W146: a failed Go stream reads on in a wrapped buffer

**Found by** the test of the fixes to sets and clients.

**How it showed.** W127 remained for a buffer within an `io.MultiReader`.

**Cause.** `WriteTo` moves the offset after its write has failed.

**Fix.** The block is only ever read. That left a race, which showed once in 1,639 tries on a loaded machine: a `Read` could begin, or end, just after the call had returned.
Now none begins after a failure, and the call waits up to 250 ms for one that is under way. Go cannot interrupt a `Read`, so one that blocks for longer still outlasts the call.

**Tests.** Its script, and `TestAFailedStreamWaitsForAReadThatDoesNotBlock`.

**Cost.** One more copy. A stream whose source is blocked fails 250 ms later.
