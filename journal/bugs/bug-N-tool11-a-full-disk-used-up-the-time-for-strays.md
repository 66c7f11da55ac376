# N-tool11: an emptied node whose disk was full for ten minutes dropped the supplied blocks that it had yet to fetch

**Who found it.** A tester.

**How it showed.** With 1,000 slots retained, a new volume was too small for 615 s. Once there was room the node was ready with 16 of 60 supplied blocks, and the next wipe lost the rest.

**The cause.** Strays were taken for ten minutes, whatever the retention, and though the node could save nothing meanwhile. The time for peers that link late had the same limit.

**The fix.** That time runs only while the node could fetch and save. And it ends only the waiting: an emptied node goes on with strays and late peers until a whole lease is over.

**Tests.** `their_time_does_not_run_while_the_nodes_own_disk_is_full` and the next, in `swarm/tests/inventory.rs`.

**What it cost.** The lists stay in memory for that long while a validator is down. The note `refilled` is still written after ten minutes, or a validator that stays down would make every restart a full refill. So a restart after that ends the search.
