# C12: clients without the token starve the API

**How it showed.** While 2,000 connections with no token kept asking, publishing 16 MB took 26 s.

**Cause.** All connections share one thread, and took equal turns. Between any two reads of the block came 16 requests of each stranger.

**Fix.** A connection's first request is served at once. After that, or after six wake-ups, one that has not shown the token waits for a turn, and a turn is for one
request. All strangers together get eight turns and then none for a millisecond. The monitor's port has the same rule. The publish now takes 0.1 s.

**Test.** `http::clients_without_the_token_are_answered_at_a_bounded_rate_in_all`.

**Cost.** During such a flood, a monitor that keeps its connection waits its turn. Strangers that connect anew for each request are not rationed,
since they look like the chain until it has been read. They are accepted one at a time, in turn with the chain's work.

**A second reader** had two processes connect anew for each request, with short requests, long heads and pipelines. On a connection that the chain had kept, the publish took
0.16 s at most. But they fill the kernel's queue of new connections, and a new one of the chain's then took up to 11 s, and twice over 30 s.
That is **open**, with the test `known_issue_c12_…`. Nothing was tried: no connection can be told from another before it is read, rationing would only empty the queue
more slowly, and clients can have more cores than its one thread. It needs a listener that strangers cannot reach, such as a Unix socket.
