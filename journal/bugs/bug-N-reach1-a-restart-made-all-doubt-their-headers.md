# N-reach1: one restart made all other validators doubt their headers for minutes

**Who found it.** A tester, in the mend of [N-port1](bug-N-port1-two-that-are-cut-off-together.md).

**How it showed.** With 6,000 slots retained, a validator with two fifths of the stake was stopped for a second. The others gave 503 from `/header` for over 100 s, and a new follower lacked the oldest blocks for as long.

**The cause.** They counted as cut off, and then waited for two passes of their Syncs over the whole retention.

**The fix.** After a cut in which it had some link, a validator's Syncs go over the slots of that cut alone, and the 10 s before it. It waits for two such passes.

**Test.** `a_short_absence_of_some_peers_costs_only_two_passes_over_its_own_slots`, in `swarm/tests/debts.rs`.

**What it cost.** Such a restart still brings 503 for an unknown header, for 4.5 s or 10.5 s with rounds. Older slots are not compared meanwhile.
