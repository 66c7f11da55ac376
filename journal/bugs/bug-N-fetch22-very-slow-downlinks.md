# N-fetch22: very slow downlinks take up to 1.9 floors (open)

**How it showed.** In the control run of an attack on [N-trace5](bug-N-trace5-slow-askers-pass-the-cap.md), whose tests look only at the proposer's upload. Nobody lies, the block has 2 MB, and the other links have 50 Mbps (simulated).

| slow downlinks | promised | the slowest had it after |
|---|--:|--:|
| 10 of 30 at 1.6 Mbps, three seeds | 12.8 s | 19.1 s (17.4 at `702784d`, one seed) |
| 19 of 60 at 1.6 Mbps | 12.8 s | 19.0 s (19.9 at `702784d`) |
| 3 of 10 at 1.6 Mbps | 12.8 s | 14.2 s |
| 1 of 30 at 1.6 Mbps | 12.8 s | 13.5 s |
| 10 of 30 at 3.2 Mbps | 6.55 s | 7.1 s |
| 10 of 30 at 6.4 Mbps | 3.43 s | 3.1 s |

**Cause.** It is not known in full. Slow nodes watch each other: in 10 s one received 753 chunks, 462 `Holding`, nearly all from slow peers, and 432 `Load`.

**Tried, and failed.** A window of 150 ms in place of 400 gave 16.3 s, and the proposer's upload rose. One of 1 s gave 18.8 s. These were tried on the scenario's seed, which takes 19.1 s, and none comes near 12.8:

| tried | the slowest had it after |
|---|--:|
| A slow node that lacks the block tells one watcher in a pass, in place of 16 | 18.0 s |
| It tells none until it has the block | 16.0 s |
| It reports its load an eighth as often | 19.0 s |
| No holder is late for 4 s while a slow downlink is full | 18.6 s |
| The last three together | 17.6 s |

**Where the link goes.** Of 3.79 MB that one slow node received in those 19 s, 2.57 were pieces, 0.73 padding, 0.26 `Holding` and 0.16 acknowledgements. The padding belongs to trains, by reading those of its peers' uplink probes, which need no grant.
`LimitTrains` during such a fetch could save at most those 3.7 s, and has not been tried.

**Test.** `scenarios/known-issues/N-fetch22-many-very-slow-downlinks.toml`.
