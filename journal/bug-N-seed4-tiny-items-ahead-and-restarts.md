# N-seed4: a small block of tiny items passes its cap if nodes restart while they go ahead

**How it showed.** In `swell search`, seed 9501195. Among 23, with 3.5% loss and more, a block of 0.1 MB has items of about 20 bytes that go ahead to empty caches. Seven validators are killed meanwhile.
Its proposer sent 501 kB, where the checker allows 470. `702784d` keeps the cap on that seed.

**Cause.** Not traced. The cap is kept without `ahead`, and without the faults, but either change also moves the random draws.

**Fix.** None has been tried.

**Test,** expected to fail: `scenarios/known-issues/N-seed4-tiny-items-ahead-and-restarts.toml`.

**The same search.** Of 1,973 scenarios from seed 9500000 on, four more broke a promise of time, and none of the five does at `702784d`. They were not traced either.
By their ingredients, 9500424 and 9501801 are X5's lost turn, and 9500500 is N-conf3. In 9500905 a follower took 4.0 s, where the lab allows 3.6 and no deadline is promised.
