# C64: a pin that cannot get a slot keeps a drain from ending

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** With told slots, a set that was announced early, or two of five validators down, kept a supplied block from being offered.

**The cause.** Only a quorum's poll gives a pin its slot, and a drain offered no pin without one.

**The fix.** It is offered with no slot. Each peer keeps it under a claim that takes its own slot later, which is no earlier.

**Tests.** `a_set_that_is_announced_early_holds_up_no_drain`, `a_third_of_the_stake_takes_over_a_pin_that_no_quorum_can_give_a_slot`.

**What it cost.** The peers keep such a block until a poll succeeds, and for a retention from then.
