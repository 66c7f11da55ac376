# W251: a damaged block was called missing

**Who found it.** The test of disks.

**How it showed.** With half of a block's pages zeroed, short gets said `missing` until repair had fetched it again.

**The cause.** Only a node with k chunks refused to say *missing*. Damage left it with fewer, though the ledger knew which chunks it had lost.

**The fix.** While a root is owed and has lost chunks, gets, chunks and `/custody` say `refilling`.

**Tests.** `test_u40_a_damaged_block_that_is_owed_is_not_called_missing`.

**What it cost.** A damaged block that nobody else has gets "ask again" until it expires.
