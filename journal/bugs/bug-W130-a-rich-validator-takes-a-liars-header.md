# W130: a validator with 70% accepts an unnamed header on its only peer's word

**Who found it.** The test of the fixes to expiry, by reading. A unit test confirmed it; there is no script.

**How it showed.** A peer with 30% listed a header for a slot that the chain had not named. The other node gave it as that slot's block.

**The cause.** A node with most of the stake relied on two thirds of the others, even for slots in which it had been running.

**The fix.** It does so only for slots from before its start, whose blocks an earlier disk may have signed for.

**Tests.** `a_running_validator_that_is_a_quorum_takes_no_unnamed_header_on_the_rests_word`.

**What it cost.** A round that such a node is never told gets no certificate.
