# W35: a fast chain's slot is called expired while its block is owed

**Who found it.** The tests of custody, proposers, streams and clients.

**How it showed.** Seconds after a block was certified, its slot's list and its stream said *expired*.

**The cause.** Both compared the slot with the node's own, and ignored the promised time.

**The fix.** Both ask `Keeper::is_slot_expired`.

**Tests.** `a_fast_chains_block_is_listed_read_and_certified_for_its_ten_minutes`.

**What it cost.** For ten minutes after all nodes have restarted, an outrun slot with no owed block is called expired, and not empty.
