# W201: a backup from mid-stream says that the slot has no block

**Found by** the test of the changes to signing.

**How it showed.** A proposer's files were copied while its stream was open. It finished the block in a partition, and was restored from the copy on the other side. Readers were told *abandoned*, and the block later got a certificate.

**Cause.** The copy's guard has the stream's mark and no root. `Signer::pass` gives the key's word for that slot, even if it knows that the disk is a copy.

**Fix.** A copy does not speak for a broken stream, and nor does any process whose grants show that another could have signed the slot.

**Test.** `only_the_original_disk_speaks_…` in `crates/signing/tests/signer/passing.rs`, and its script.

**Cost.** Readers of such a stream are told *missing*.
