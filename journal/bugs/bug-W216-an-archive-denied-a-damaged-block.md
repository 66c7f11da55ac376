# W216: an archive called its damaged block missing, and expired

**Found by** the attack on the fixes to archives.

**How it showed.** Within the term, a get gave 404, and `/custody` gave a short list with 200.

**Cause.** A loss counted only while the network's retention owed the block.

**Fix.** At an archive it counts for as long as the ledger has the block.

**Test.** `test_an_archive_does_not_deny_a_damaged_block_within_its_term`, `test_an_archive_mends_a_damaged_page_and_denies_no_block_that_it_cannot_mend`.

**Cost.** A block that cannot be mended gets "ask again" until its term ends.
