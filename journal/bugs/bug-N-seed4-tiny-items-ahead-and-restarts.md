# N-seed4: a small block of tiny items passes its cap if nodes restart while they go ahead

**How it showed.** In `swell search`, seed 9501195. Among 23, with 3.5% loss and more, a block of 0.1 MB has items of about 20 bytes that go ahead to empty caches. Seven validators are killed meanwhile.
Its proposer sent 501 kB, where the checker allows 470. `702784d` keeps the cap on that seed.

**Cause.** Not the restarts. The cap began only once the cache had taken the first items, 2 ms after the call, and a train on a link of 1 Gbps sent 86 kB meanwhile.

**Fix.** The first call of `ahead` for a slot stops trains at once, and the cap is kept.

**Tried first.** The whole cap began with that call. Those 2 ms moved the draws of `scenarios/attacks/late-on-items.toml`, whose block 3 then spent its allowance and took 6.5 s. So that attack can succeed: 3 of 20 runs broke a promise, and 1 of 22 at `a4e5b291`. That is too few to tell the builds apart, and it was not traced further.

**Tests:** `the_engine_hears_of_the_first_call_…` in `items/planner/tests.rs`, and `crates/lab/tests/regressions/a-train-just-after-the-first-item-9501195.toml`.

**The same search.** Of 1,973 scenarios from seed 9500000 on, four more broke a promise of time, and none of the five does at `702784d`. They were not traced either.
By their ingredients, 9500424 and 9501801 are X5's lost turn, and 9500500 is N-conf3. In 9500905 a follower took 4.0 s, where the lab allows 3.6 and no deadline is promised.
