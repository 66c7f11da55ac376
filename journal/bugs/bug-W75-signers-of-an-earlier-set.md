# W75: signers that lacked the new set made a certificate

**Found by** the record of clients' requests.

**How it showed.** The proposer had a new set, and its signers did not. It died, and a joiner could not get the certified block, since the signers refused its links.

**Cause.** A receipt was left out only if its signer named a later set.

**Fix.** It counts only if its signer names the same set.

**Tests.** `a_receipt_counts_only_if_its_signer_names_the_same_set` in `crates/live/src/dispersal/certifier/tests.rs`.

**Cost.** A certificate waits until over a third of the stake has the set.
