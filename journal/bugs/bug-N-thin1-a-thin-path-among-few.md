# N-thin1: a thin path among few validators makes blocks late (open)

**How it showed.** In random honest networks of 4 to 11 validators, most of which had a path of 0.1 to 0.6 Mbps between two regions, 25 of 160 missed a deadline, the worst with 11 s (simulated).
The same 25 do without the floor of [N-audit9](bug-N-audit9-slow-links-starve-a-lane.md), so that is not the cause. Of the first 50, 7 miss it, and 8 did at `702784d`.

**Cause, in the test.** Five validators have one lane, so a chunk crosses from its entry to each of the others once, and nobody passes it on. The proposer gives many seeds to its neighbour, whose copies
are lost on the thin path: 636 to 1,361 packets for a block of 711 chunks. So the far pair get nearly all from Tokyo. That sends 2.3 to 2.9 times the block in copies, to its three mates alike, and its uplink is busy for 1.8 to 1.9 s.

Physics allows 2 s. Tokyo need send the block across only once, in 0.7 s, if the far pair trade halves. But their chunks keep coming, so they do not take the block for stalled, and seldom ask each other.
Some of the random networks may have no way round the path that is fast enough.

**Tried, and failed.** Asking by name sooner, and judging a path thin sooner. These are the worst blocks of seeds 1 to 6 (simulated).

| | seconds | seeds within 2 s |
|---|--:|--:|
| as it is: a block has stalled if 0.6 s bring under a sixteenth | 2.89 to 4.38 | 0 |
| under a quarter | 2.61 to 3.61 | 0 |
| under a half | 2.60 to 3.45 | 0 |
| under a half in 0.4 s, first judged after 0.6 s | 2.60 to 3.19 | 0 |
| `capacity.thin_path=0.9` | 2.93 to 4.77 | 0 |

**Not tried.** An entry that sends different chunks to mates who can trade them. That is another hop for small networks.

**Test.** `known-issues/N-thin1-a-thin-path-among-five` is expected to fail.
