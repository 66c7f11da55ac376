# W33: the refusal of a long body never reaches the client

**Who found it.** A tester.

**How it showed.** For a block over the limit, or a wrong token, the Python client raised a broken pipe, and `swell known` said that no validator answers.

**The cause.** The node answered without reading the body and closed the socket, which resets it. Those clients send everything before they read.

**The fix.** After a refusal of a request with a body, the node ends its own side, and reads and drops the rest for up to 10 s. A stranger's body is read only in its turns.

**Tests.** `a_refusal_reaches_a_client_that_sends_a_long_body_before_it_reads`.

**What it cost.** Such a connection keeps its place until its client closes it, for 10 s at most. It can be displaced like any other.
