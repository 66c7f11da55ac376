# W15: receipts are given for a header that is not on the disk

**Who found it.** A tester.

**How it showed.** A late set gave a slot to another key, which published the same bytes there. Its signers restarted with only the first header, so it could
sign a second root after losing its disk, and got two certificates.

**The cause.** A header was saved on its own only if it replaced a stand-in.

**The fix.** Whenever a header is admitted for a block that the disk knows, it is saved, and no receipt is given until that very header is synced. A record
whose signer no longer has the slot gives no receipt, since the asker may be the new proposer.

**Tests.** In `swarm/tests/debts.rs`: `no_receipt_is_given_for_a_header_that_has_replaced_another_until_the_disk_has_it`.

**What it cost.** One more sync for such a block. A proposer that has not been told of the late set gets no receipts from those that have.
