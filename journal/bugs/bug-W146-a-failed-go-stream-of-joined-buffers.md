# W146: a failed Go stream reads on in a wrapped buffer

**Found by** the test of the fixes to sets and clients.

**How it showed.** W127 remained for a buffer within an `io.MultiReader`.

**Cause.** `WriteTo` moves the offset after its write has failed.

**Fix.** The block is only ever read. Only a `Read` that is under way can outlast the call.

**Tests.** Its script.

**Cost.** One more copy.
