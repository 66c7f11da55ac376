# N-trace4: the holders' queues pass for the asker's downlink (open)

**How it showed.** A validator with 200 Mbps took 28 s for 16 MB over a thin path to all but the proposer, and 34 s when the uplinks of all 14 other holders had fallen to 0.5 Mbps unknown to them (simulated).

**Cause.** Everybody who sends to it shows a queue, so its estimate of its downlink falls to about 5 Mbps. A fetch that fills that is not starved, and does not turn to the proposer; when it does, its window is as small.
`702784d` had the first case too (24 s). In the second it asked the proposer from the start, and took 7 s. Since [T5](bug-T5-the-cap-ended-after-6-s.md) the proposer is asked last.

**What was tried.** [N-trace3](bug-N-trace3-askers-were-referred-to-slow-holders.md) makes the proposer willing, and mends neither. Calling a fetch starved below a twentieth of the block in each check, whatever its window,
left the second case at 21 to 35 s on three seeds, and was taken out. No change to the estimate has been tried.

**Tests.** `known-issues/N-trace4-a-thin-path-to-all-but-the-proposer` and `known-issues/N-trace4-every-holder-but-the-proposer-slows`.
