# W150: a rich validator denies what its spare has certified

**Found by** the second test of custody and verdicts.

**How it showed.** With named proposers, a validator with 70% took its key back and denied those blocks. The fix of W130 caused this.

**Cause.** `would_know` takes the node to have signed every certificate itself.

**Fix.** A node counts its own stake against a header only for slots since its start, its last outage and its last twin. Otherwise most of the others must lack the header.

**Test.** Its script, and `a_validator_that_is_a_quorum_denies_no_block_that_its_spare_may_have_signed_for`.

**Cost.** After an outage, a rich validator says "ask again" of an unnamed header until its peers settle it.
