# C90: a Go stream waited to close its source

**Found by** the test of the commands and clients.

**How it showed.** `Stream` of an HTTP request's body ignored its deadline.

**Cause.** Such a body's `Close` waits for the `Read` that is under way.

**Fix.** After an error, `Stream` does not wait for the `Close`.

**Tests.** `TestACancelledStreamDoesNotWaitToCloseItsSource`, which fails without the fix.

**Cost.** The source may be closed just after the call returns, as with net/http itself.
