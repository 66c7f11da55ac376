# C96: a leaver with an undated supply was never safe to wipe

**Who found it.** The test of the fixes of losses.

**How it showed.** It was stopped just after a supply, and started again once it had left.

**Cause.** The pin waited for a poll, which no peer answered any more.

**Fix.** In a drain, the slot of the peers' refusals dates it, or the node's own once its last set has expired.

**Tests.** `refusals_give_a_slot_to_the_pin_of_a_leaver_that_drains`.

**Cost.** That drain takes a retention.
