# C38: concurrent transfers closed each other for ever

**Found by** the test of clients.

**How it showed.** Forty gets or supplies of 16 MB shared a link of 200 Mbps. It carried 2.3 GB, and one block at most arrived.

**Cause.** When memory was short, a new request closed whichever transfer had lasted for over 2 s. That was the one nearest to its end, and its client asked again.

**Fix.** Only a transfer that has moved under 32 kB in 2 s is closed, and otherwise the newcomer gets 429. The newest supply still makes way for a publish. Over TLS the kernel holds only 128 kB unsent, so that a slow reader's progress shows. That also mends O16, where a steady reader was closed as one that does not read.

**Tests.** `crates/node/tests/nodes/slow_transfers.rs`.

**Cost.** A get can be refused for as long as slow ones with the same token fill the memory.
