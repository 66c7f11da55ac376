# N-thin1: a thin path among few validators makes blocks late (open)

**How it showed.** In random honest networks of 4 to 11 validators, most of which had a path of 0.1 to 0.6 Mbps between two regions, 25 of 160 missed a deadline, the worst with 11 s (simulated).
The same 25 do without the floor of [N-audit9](bug-N-audit9-slow-links-starve-a-lane.md), so that is not the cause. Of the first 50, 7 miss it, and 8 did at `702784d`.

**Cause.** Not traced, and no fix has been tried. Some of those networks may have no way round the path that is fast enough. The test has one.

**Test.** `known-issues/N-thin1-a-thin-path-among-five` is expected to fail.
