# M32: a follower's reader falls ever further behind with 30% offline

**Who found it.** The test of the fixes to answers.

**How it showed.** After 25 s of slots it lagged by 44 s.

**The cause.** After the fix of W70, it waited 4 s for each dead proposer's slot.

**The fix.** It waits 1.5 s, less for old slots, and remembers a silence.

**Tests.** `a_follower_does_not_wait_twice_for_a_dead_proposer`.

**What it cost.** A proposer that has just returned can have one more slot called missing.
