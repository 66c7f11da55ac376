# N-age12: an upstream that was cut off said that it had listed all

**Who found it.** A tester, in the mend of N-again9.

**How it showed.** For 2 s a new follower called headers missing that its other upstream had.

**The cause.** A cut never undoes having caught up.

**The fix.** A validator with no live link sends no AllListed.

**Tests.** `an_upstream_that_is_cut_off_does_not_say_that_it_has_listed_all`, in `swarm/tests/debts.rs`.

**What it cost.** A follower whose only upstream is cut off gives 503 for a header that it lacks.
