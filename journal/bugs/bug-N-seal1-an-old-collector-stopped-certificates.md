# N-seal1: in an upgrade, an old collector or old signers could stop every certificate

**Found by** a tester. It came with [W1's names](bug-W1-certificate-by-an-old-set.md).

**How it showed.** A proposer was cut from four of seven, and had their receipts through a collector. If that or they ran `1192605`, no certificate came.

**Cause.** Two thirds of its contacts were new, so it wanted names. None could come, and the signers could not be dialled.

**Fix.** After 3 s a receipt with no name counts if its signer is out of reach. So that an honest old collector hides nothing that way, a signer gives no receipt to one that goes by another set.

**Tests,** in `swarm/tests/names.rs`: `nor_does_an_old_collector_of_signers_that_cannot_be_dialled`, and the one after it.

**Cost.** Such a certificate takes 3 s. A lying collector can again hide the set of signers that are cut from the proposer, which is part of W1.
