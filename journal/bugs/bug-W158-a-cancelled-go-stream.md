# W158: a cancelled Go stream had half a block signed

**Found by** the test of clients and connectors.

**How it showed.** The caller cancelled the context and then closed its pipe. About one stream in 1,000 was signed all the same.

**Cause.** The source's end could reach the node before the cancellation had closed the connection.

**Fix.** The end is passed on only if the context still stands.

**Test.** `TestACancelledStreamIsNeverEnded`.

**Cost.** None.
