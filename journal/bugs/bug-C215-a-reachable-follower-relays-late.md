# C215: a follower that could be dialled became a relay late

**Who found it.** The simulated test of crowds, once other changes had moved its draws.

**How it showed.** On 2 or 3 seeds of 12, one of 30 reachable followers was still no relay at the end of the run.

**The cause.** By reading: its source chose any other child to dial it back. Most were relays that it had dialled itself, and a dial from one of those shows nothing about a NAT.

**The fix.** A leaf is eight times as likely to be chosen. All 12 seeds then pass.

**Tests.** `those_that_can_be_dialled_relay_and_carry_most_of_the_crowd`.

**What it cost.** Leaves make more of those dials, still one a second at most.
