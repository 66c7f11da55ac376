# X2: three simulated tests depended on their seed

**How it showed.** With other seeds, each failed about half the time, so a change to the protocol might have turned it red.

**Cause.** A seed draws both the network and the protocol's own choices. Over 24 draws of the choices alone, on the tests' own networks:

| test | failed | why it failed on other networks |
|---|--:|---|
| `repair_asks_for_little_more_than_it_lacks` | 5 of 24 | trains grow with the link, which was drawn; and by chance a node probes twice |
| `the_download_is_spread_over_the_upstreams…` | 0 | what is in flight at a Stop grows with rates and distances, which were drawn |
| `a_validator_that_missed_every_blob…` | 0 | a *lower* bound on the time stood for "they did miss the blobs", and fast validators beat it |

**Fix.** The tests were wrong, and no bound has changed. The first two name the links that their bounds are for, and hold the mean of several runs to them.
The third checks directly that its two validators asked for more of each block, and were sent it twice.

**Test.** The second and third passed on nine networks of nine. The first, with eight runs, kept its bounds on seven of nine. It now has sixteen.

**Cost.** The first is now a long test.

**What failed.** A bound on each of several runs fails more often than one on a single run. The first test's margin is still small: 1.40 MB against 1.44.

**A second reader** found that the mean let one run of `the_download_is_spread_over_the_upstreams…` pass its bounds, although no draw had. The first run is again held to them by itself.
