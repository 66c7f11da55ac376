# N-core2: a restart turns expired into missing

**Who found it.** A tester.

**How it showed.** A node said expired of a block that it had deleted, and missing after a restart with its disk kept.

**The cause.** The roots of deleted blocks were only in memory.

**The fix.** They are also written to the file `deleted`, a ring of 32,768 that is read at the start. A root from before those is still called missing by a get
that names no slot: no bounded memory can know every root.

**Tests.** `a_block_that_was_deleted_is_still_expired_after_a_restart` in `nodes/chain.rs`, and `the_last_roots_that_were_deleted_come_back_in_order` in the
storage tests.

**What it cost.** One unsynced write of 40 bytes for each root, and 1.3 MB of disk at most.
