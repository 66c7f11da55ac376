# N-seek1: a lone asker waits for its neighbours' custody (open)

**How it showed.** Take `scenarios/known-issues/M7-a-lone-asker-among-leeches.toml` without its liars: one node of 135 has 7 MB, on 12.5 Mbps. Seeds 1 to 4 took 16.3 s, and 10.3 to 11.2 s, from the holder's return (simulated).
With 2 MB, `scarce/one-asker-1000` took 9.7 s with seed 101, of which 6.6 went by between the header and the first request.

**Cause.** The header spreads ahead of the search, and every node then seeks the block for custody. Their `Watch` counts as looking too, so the asker stops dialling strangers. And a fetch begins only when claims add up to k chunks.
So the block first leaves its holder, which took 5 s, and only then crosses the asker's downlink, in 5 s more. The search had taken 5 s before that.

**Tried, and failed.** Seed 1 took 14.0 s if an overdue fetch begins on any claim, 14.0 s if a `Watch` does not count, and 14.1 s with both. Neither was kept, and neither was run on the other scenarios.
By reading, the first gives memory to blocks that nobody can rebuild, and the second has every node dial at full speed when a proposer withholds a block.

**Test.** `known_issue_n_seek1_…` in `swarm/tests/seeking.rs`, which shows the wait for k chunks.
