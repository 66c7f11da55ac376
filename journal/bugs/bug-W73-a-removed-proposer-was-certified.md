# W73: a node gathers a certificate for a proposer that a late set has removed

**Who found it.** The test of recorded requests.

**How it showed.** The same node then refused that certificate.

**The cause.** While nobody else was named, `Membership::has_slot` gave no answer for a key outside the slot's set, and an accepted header counted.

**The fix.** Such a key does not have the slot.

**Tests.** `a_late_set_voids_the_header_of_a_named_proposer_that_it_removes`.

**What it cost.** Nothing.
