# W105: a refusal looks like a broken connection

**Found by** the test of commands.

**How it showed.** About 3% of Go's refused streams ended with `EOF` or a closed connection.

**Cause.** The node ends a connection whose body it has not read, and did not say so. The client used it for the next call.

**Fix.** Such a refusal has `Connection: close`, on every route.

**Tests.** `a_refusal_that_leaves_the_body_unread_says_that_the_connection_ends`.

**Cost.** A new connection after such a refusal, even if the body was short.
