# N-trace4: the holders' queues pass for the asker's downlink (the 2 s are open)

**How it showed.** A validator with 200 Mbps took 28 s for 16 MB over a thin path to all but the proposer, and 23 to 34 s when the uplinks of all 14 other holders had fallen to 0.5 Mbps unknown to them (simulated).

**Cause.** Everybody who sends to it shows a queue, so its estimate of its downlink falls to about 5 Mbps. A fetch that fills that is not starved, and does not turn to the proposer; when it does, its window is as small.
`702784d` had the first case too (24 s). In the second it asked the proposer from the start, and took 7 s. Since [T5](bug-T5-the-cap-ended-after-6-s.md) the proposer is asked last.

**Fix.** `transfers/fetcher/bypass.rs`. An overdue fetch that would be late asks the proposer for a short burst, outside its window and with a grant of three times the estimate. If that comes at 1.5 times the estimate,
the proposer is drawn on as in slow start, until the others would be in time. What arrives corrects the estimate in the usual way. Only true chunks count, and no request waits for the proposer, so a liar has nothing to say.

| 16 MB, simulated | before (5 seeds) | after (20 new seeds) |
|---|---|---|
| A thin path of 5 Mbps | 28 s (the scenario's seed) | 7.8 to 10.4 s |
| Holders at 0.5 Mbps, 5% loss | 23 s (the same) | 7.5 to 9.0 s |
| with the proposer in Tokyo | 32 s to over 35 | 9.1 to 10.6 s |
| with a downlink of 40 Mbps | 22 s to over 35 | 9.8 to 10.2 s |
| with 15% loss | 24 s to over 35 | 8.2 to 10.4 s |

**Tests.** `faults/every-holder-but-the-proposer-slows`, `known-issues/N-trace4-a-thin-path-to-all-but-the-proposer`, which no longer breaks P2c,
and `a_late_fetch_draws_on_the_proposer_only_if_that_shows_the_estimate_to_be_too_low`.

**Cost.** A node whose downlink really is too slow for 11 s asks the proposer for up to a 24th of the block, and one burst, in vain. The proposer sent it a third of the block for that, beyond the cap, until the fix of [N-trace5](bug-N-trace5-slow-askers-pass-the-cap.md). It also sends every link an empty Want every 2 s meanwhile.
The second case is still slower than the 7 s of `702784d`: the burst is asked for after 3.6 s, and the proposer leaves a new asker to the holders for 3 s more.

**What failed.**

| tried | result |
|---|---|
| [N-trace3](bug-N-trace3-askers-were-referred-to-slow-holders.md) alone, which makes the proposer willing | mends neither case |
| Calling a fetch starved below a twentieth of the block in each check, whatever its window | 21 to 35 s on three seeds |
| No empty Wants | Holders that had been given up on still said that they reached the asker, and the proposer refused it: up to 12.1 s |
| Letting the usual requests go to the proposer too | Chunks came twice, and the debt cut its grant: 13.5 s from Tokyo |
| Twice what was delivered, even on a full link | The losses used up the asker's portion: up to 13 s on 40 Mbps |
| Timing a burst from the proposer's first chunk | That could be one of a usual request: 16 to 18 s from Tokyo, on 5 of 25 seeds |

**What is left.** The live block over the thin path still misses its 2 s, since nothing is tested before it is overdue.

**A proposer that is not linked.** Above 128 validators it was not dialled for a burst, and 8 MB among 135 took 16 s. It now is, by a node whose downlink has been put at over three times the estimate, by the roster, an earlier process or a measurement.
That takes 5.3 to 7.4 s on 20 new seeds, and the proposer sends at most 1.7 times the block. Tests: `faults/every-holder-slows-and-the-proposer-is-not-linked` and `a_late_fetch_dials_the_proposer_only_if_…`.

The condition keeps N-trace5 from growing with the roster: without it every slow validator would draw bursts, and not only those that are linked (by reading; not measured). One whose link has really fallen, or that the roster overrates, now does.
A node with an empty disk and no rate in the roster cannot be told from a slow one, and still takes 16 s: `known-issues/N-trace4-the-proposer-is-not-linked`.

**Outages, traced** (`known-issues/N-trace4-outages-spoil-all-the-bursts`, simulated). Two bursts did pass, and the draws after them were ended as useless. In the first the proposer went silent, as it does while it leaves a new asker to the holders.
In the second a repeated Want had brought the burst twice, and the proposer then sent 25 chunks a second, as a debt would make it. Neither mend was kept:

| tried | the scenario's seed (12.4 s) | seeds 201 to 216 (8.1 to 12.4 s, two late) |
|---|--:|---|
| Forgiving the proposer's debt for 0.2 s and a round trip after a burst has passed | 10.6 s | the same two late, by as much; one other 0.6 s slower |
| Waiting 6 s for a proposer that goes silent after such a burst | 12.0 s | not run |
| Both | 12.0 s | not run |
