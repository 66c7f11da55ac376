# N-fetch2: a low estimate of the downlink slows catching up

**How it showed.** `faults/region-returns` breaks its bound of 1.5 floors on some draws. With its own seed, validator 68 takes 1.56; the median of the 32 takes 1.12. Seeds 1 to 6 gave 1.24 to 1.43 at worst.

**Cause, in that run.** The trace shows three things.

- Under 4% loss in bursts, its first probes left the downlink at 2.7 MB/s, of a true 8.75. The region was then cut off, and the estimate stayed there for 56 s.
- After the return, only what arrives raises it: to 3.9 MB/s after 1.1 s, 4.4 after 1.75 s, and 7.7 after 2.25 s. For the first 1.5 s about half of the link or more was idle.
- About a seventh of the chunks came twice, nearly all after the first 1.4 s.

**Tried, and failed.** Overdue blocks were offered twice what the link brings at each step of the grants, with a window to match, as a late live block is. With 20 validators and a halved estimate, 12 paired seeds took 1.45 floors before and 1.46 after,
so it was undone. In one of those runs, traced before the change, the estimate already doubled about every round trip and a half; links and holders took 0.4 s to find, and a probe ran in the midst of the fetch.

Nor is it enough to ask for more. On seeds 1 to 4 of the test below, the worst node took 1.62 to 1.98 floors; with twice the window (`fetcher.window_ms=800`) 1.55 to 1.73, and with higher grants (`capacity.first_level=1.6`) 1.48 to 1.74.

**The arithmetic.** The bound leaves 0.9 s beyond the floor there. From a twentieth, the estimate must double 4.3 times, and each takes about 0.3 s from Tokyo. Most of the link is idle for that 1.3 s.
So the bound can be kept only by not being so wrong, or by flooding a link that may really be slow.

**Two more ways failed,** on seeds 1 to 4, where the worst node took 1.56 to 1.92 floors. Both acted while old blocks filled over half of the estimate.

- A probe of the downlink began at once, as one of the uplink does for a backlog: 1.74 to 1.88 floors.
- An estimate under half of the uplink's was opened at the uplink's: 1.53 to 1.73, with two seeds unchanged. It would also flood a downlink that really is slow.

**Open.** Not tried: that the first probes should not take bursts of loss for a full link. That would make a low estimate rarer, and not mend the test, which sets one.

**Test.** `known-issues/N-fetch2-catching-up-with-a-low-estimate` makes the estimate low on purpose, and breaks the bound on 5 of 6 seeds. `region-returns` keeps its seed and its bound, and now passes by its draw alone.
