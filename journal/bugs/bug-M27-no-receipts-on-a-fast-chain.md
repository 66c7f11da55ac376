# M27: a fast chain's block gets no receipts within its ten minutes

**Who found it.** The test of proposers.

**How it showed.** Without BLS keys, only the proposer had a certificate of a block of 40 s.

**The cause.** The live path dropped requests for the receipts of expired slots.

**The fix.** It passes them to custody, within the same budget.

**Tests.** `a_fast_chains_block_is_listed_read_and_certified_for_its_ten_minutes`.

**What it cost.** Nothing.
