# N-age7: the follower of a validator that had left stayed ready

**Who found it.** A tester.

**How it showed.** It called the current block missing, for good, and nothing warned.

**The cause.** Its upstream's last set had expired, so no validator let that in. It still said that it had caught up.

**The fix.** Such a node tells its followers that it is unsure. It says "ask again" itself, where it said *missing*.

**Tests.** `a_validator_that_has_left_does_not_tell_its_followers_that_it_has_caught_up`, in `swarm/tests/debts.rs`.

**What it cost.** That "ask again" lasts for as long as it runs.
