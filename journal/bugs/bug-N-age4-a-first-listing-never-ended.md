# N-age4: a follower's first listing never ended

**Who found it.** A tester, in the mend of N-again9.

**How it showed.** With rounds, and over 850 retained heights whose proposers it was never told, a ready follower answered `/header` with 503 for good.

**The cause.** Headers that it could not admit came 28 in 2 s, and after a minute it forgot which it had been sent.

**The fix.** During the first listing it does not pause while the list advances, and remembers for ten minutes.

**Tests.** `headers_that_it_cannot_admit_do_not_hold_up_the_first_listing`, in `follower/tests.rs`.

**What it cost.** Such a listing takes 9 s for each thousand heights.
