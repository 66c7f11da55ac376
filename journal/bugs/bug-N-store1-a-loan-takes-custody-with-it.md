# N-store1: a loan that ended took the record of acknowledged custody with it

**How it showed.** By reading, and then in a scripted test. A node starts with a supplied block in a file that it cannot read. A peer wants that block, and the chain supplies it again. The disk refuses or has no room, so it is
lent, under the same stand-in if the slot has not moved. The file is then read. When the loan ended the node forgot the block: it no longer listed or served it, and nothing spared its file.

**Cause.** What was read got a lease, and its record was still among those that last only for a loan.

**Fix.** Whatever gives a record a lease also makes it an ordinary one.

**Test.** `custody_that_is_read_while_its_block_is_on_loan_outlasts_the_loan`.

**Cost.** None.
