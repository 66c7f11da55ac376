# C14: a stalled reader of the log freezes the node

**How it showed.** With the log's pipe full, the next warning, which any host can cause, left `/v1/status` unanswered for as long as we waited.

**Cause.** Each thread wrote its own lines to standard error, the network thread too.

**Fix.** `swell run` queues lines for a thread of their own (`crates/swell/src/log.rs`). Beyond 16,384 it drops them, and says how many once the reader is
back. An exit waits a second at most for the rest.

A chain that embeds the node brings its own subscriber, which may block too. So the network thread has one of its own (`crates/node/src/log.rs`), which copies each event into a like queue. Another thread gives it to
the chain's, with its target, level and fields. The network thread calls the chain's subscriber only once for each place in the code, to ask whether it is of interest.

**Test.** `streams::a_node_works_and_stops_while_nobody_reads_its_log`, in `crates/swell/tests/cli`, and `crates/node/tests/stalled_log.rs`.

**Cost.** Lines that are still queued are lost if the process is killed or aborts. The network thread's events get the time and the name of the thread that passes them on, and no spans, which only QUIC's had.
The threads for the disk and the API still call a chain's subscriber themselves, though under no lock that the network thread takes.
