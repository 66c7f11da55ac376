# N-use2: a get went on after its client had gone, if that had sent another ahead

**Found by** a tester.

**How it showed.** A client sent two gets with long timeouts on each of 256 connections, and died. The node went on searching, and a get of a block that a peer held ended in 429.

**Cause.** hyper looks for the end of the stream during a request only while its buffer is empty. Nothing else looked.

**Fix.** A connection whose request waits is looked at every 2 s, and ended if the client has hung up.

**Test.** `a_get_ends_when_its_client_hangs_up_though_another_was_sent_ahead` in `crates/swell/tests/cli/clients.rs`.

**Cost.** A client that closes its sending side has hung up, as it had already if it sent one request.
