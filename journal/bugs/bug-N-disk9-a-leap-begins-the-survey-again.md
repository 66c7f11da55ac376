# N-disk9: a chain that skipped slots kept a restarted node unready

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix, which caused it.

**How it showed.** With 5,000 retained slots and a step of five each second, a node that lacked nothing was never ready.

**The cause.** Every leap threw the whole survey away, and that took longer than a step.

**The fix.** A leap, a late name or being behind voids only what was told of the slots from there on.

**Test.** `a_chain_that_skips_slots_does_not_have_that_begin_again`.

**What it cost.** Nothing.
