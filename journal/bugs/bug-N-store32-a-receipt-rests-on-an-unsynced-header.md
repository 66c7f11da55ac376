# N-store32: a receipt rested on a proposer's header that could not be synced

**How it showed.** On two real nodes, in an attack on [N-store3](bug-N-store3-a-stand-in-hides-a-saved-header.md). One had a block under a stand-in, and its proposer's header as the last batch of a file that it could not sync at its start.
It signed a receipt, and the proposer had a certificate. A power cut could have taken the header, which a certificate's signers must be able to [show](bug-W2-signing-twice-after-a-lost-disk.md).

**Cause.** The store gave the synced chunks under that header, and did not say that the header was unsynced.

**Fix.** It gives them under the stand-in first. The header then takes its place as one that is read late does: it is shown at once, and saved again before any receipt. A receipt that such a late read has just made due waits for that too.

**Tests.** `no_receipt_rests_on_a_proposers_header_that_could_not_be_synced` and `no_receipt_rests_on_a_header_that_is_read_late_…`.

**Cost.** `Held` has one more field. After a late read of a header, the receipt waits for one small save.
