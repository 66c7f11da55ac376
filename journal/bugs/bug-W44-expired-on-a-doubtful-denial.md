# W44: a retained block was called expired

**Found by** the test of leads, and that of the whole record.

**How it showed.** A signer that was refilling its disk denied a certified block. A block that had been supplied again was expired while its holder restarted.

**Cause.** A node replied by its disk alone, and a quorum need not include the holder of a supply.

**Fix.** A node replies `Unsure` during a round, and of a block that readiness waits for. Keepers name the owner of a pin. If the asker or two peers do, that owner must deny the block too.

**Tests.** `a_signer_that_is_refilling_…` and `a_block_that_was_supplied_again_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** Such gets say `catching_up`. In a large set, the asker may hear fewer than two keepers.

**Later.** Once the wiped node was ready, its denial counted again. It now denies nothing while it doubts the slots before its start: `an_emptied_signer_that_is_ready_makes_no_republished_block_expired`.
