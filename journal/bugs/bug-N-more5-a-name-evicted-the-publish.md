# N-more5: on a slow disk, naming a proposer evicted the node's own publish

**Found by** a tester who attacked the fix of N-age3, which caused it.

**How it showed.** With syncs of 3 s, and supplies that filled the memory for bodies, 12 of 12 publishes got 429 when the chain named a proposer.

**Cause.** A publish that waited for the guard's sync was taken for a slow client, and made way before the supplies did.

**Fix.** Memory is taken first from a client that is slow to send, then from the newest supply, and only then from a publish that waits.

**Test.** `a_request_that_needs_memory_takes_a_supplys_before_that_of_a_publish` in `crates/node/tests/nodes/overload.rs`.

**Cost.** None.
