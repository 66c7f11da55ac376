# N-store4: a header that could not be read was called missing

**How it showed.** By reading, and then on a real node. It started while its custody could not be read. A get, a chunk and a listing all said "ask again", but `Node::header` gave `None`, and so `/header` gave 404 once the node had caught up.

**Cause.** That call asked the protocol alone.

**Fix.** It gives `Unreadable` (503) in place of `None` while files are unread.

**Test.** `a_header_that_is_unread_is_not_called_missing`.

**Cost.** For that time, a root that nobody has signed gets 503 too, as its get does.
