# W47: a node gave a stored certificate that its own set refused

**Found by** the tests of signing and of several proposers.

**How it showed.** A late set dropped one signer of a certified block. The proposer went on giving that certificate, and its own verifier called it forged.

**Cause.** The stored certificate was weighed, which skips strangers, and not verified.

**Fix.** `Certificate::still_holds` makes the verifier's checks against the slot's present set. If that fails, the node gathers a new certificate.

**Tests.** `a_stored_certificate_that_a_late_set_has_made_void_is_not_given` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** Two signature checks for each stored certificate that is given.
