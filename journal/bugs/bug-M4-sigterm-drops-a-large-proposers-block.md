# M4: SIGTERM drops the block of a proposer with two thirds of the stake

**How it showed.** It exited with 0 after 0.01 s, and all four peers said *missing*.

**Cause.** The wait was for a certificate, and was skipped where the others have too little stake for one.

**Fix.** Such a proposer is needed until its block has spread, by its contacts' receipts (`dispersal/certifier.rs`).

**Test.** `a_proposer_is_not_needed_for_ever_or_for_a_certificate_that_cannot_exist`. It had asserted the bug, and now asserts that the wait ends with the receipts.

**Cost.** Such a node may take up to 6 s to stop. While its cap lasts, its followers wait for the spread, as those of others wait for the certificate.
