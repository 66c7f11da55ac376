# C14: a stalled reader of the log freezes the node

**How it showed.** With the log's pipe full, the next warning, which any host can cause, left `/v1/status` unanswered for as long as we waited.

**Cause.** Each thread wrote its own lines to standard error, the network thread too.

**Fix.** `swell run` queues lines for a thread of their own (`crates/swell/src/log.rs`). Beyond 16,384 it drops them, and says how many once the reader is
back. An exit waits a second at most for the rest. A chain that embeds the node brings its own subscriber, and docs/embedding.md now asks the same of it.

**Test.** `streams::a_node_works_and_stops_while_nobody_reads_its_log`, in `crates/swell/tests/cli`.

**Cost.** Lines that are still queued are lost if the process is killed or aborts.
