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

**New connections.** A thread of its own now empties that queue (`http/lobby.rs`), and three more help while it is behind. It looks at what each connection has sent, without reading it. Those with the token
are served first. Up to 1,024 others wait in order, and in a flood the oldest is looked at again and closed. The kernel's queue is now 4,096 long.

The node, the client and the flood shared three cores of a busy machine. The client made a new connection for each request, for 5 to 8 s.

| the flood | before | now |
|---|---|---|
| one process, 34,000 to 44,000 connections a second | 20 requests, of which 5 took 1 to 5 s | 222 requests, none over 0.06 s |
| two processes, 80,000 to 140,000 | 4 requests, of 3 to 11 s | 45 requests, of which 3 took 1 to 4 s; in another run most did |

Tests: `lobby::tests`. It costs a thread, and a sixteenth of the descriptors. In a flood a request with no token, such as a probe, may be closed unanswered, and so may a client that takes over 10 ms to begin its request.
One thread alone, with the server still answering strangers beside it, left half of the requests late against two processes.

**What is left cannot be mended** on a TCP port. The kernel drops a SYN that finds the queue full, and the chain's SYN is the same as a stranger's. So only emptying the queue helps, and accepting and closing a connection costs
about what making it does. Whoever has more of the CPU than the node therefore wins. A Unix socket, or a firewall rule by user, would keep strangers away. Test: `known_issue_c12_…`.

**The lobby's descriptors** at first came on top of the two fifths that the API may take. They now come out of the strangers' fifth (`the_api_takes_two_fifths_…`). That changes nothing with the 16,384 that `swell run` asks for.
With 1,024, the pool has 140 strangers in place of 204.
