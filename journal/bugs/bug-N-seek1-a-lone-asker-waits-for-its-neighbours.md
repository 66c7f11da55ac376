# N-seek1: a lone asker waits for its neighbours' custody

**How it showed.** One node of 135 has 7 MB, on 12.5 Mbps. Seeds 1 to 4 took 16.3 s, and 10.3 to 11.2 s, from the holder's return (simulated).
With 2 MB, `scarce/one-asker-1000` took 9.7 s with seed 101, of which 6.6 went by between the header and the first request.

**Cause.** The header spreads ahead of the search, and every node then seeks the block for custody. Their `Watch` counts as looking too, so the asker stops dialling strangers. And a fetch begins only when claims add up to k chunks.
So the block first leaves its holder, which took 5 s, and only then crosses the asker's downlink, in 5 s more. The search had taken 5 s before that.
Meanwhile the header had stayed with its holder for 4 s, since headers are only pulled, and no link had happened to ask it.

**Fix.** Two parts.

- An overdue fetch begins as soon as its links' claims are growing (`recovery/mod.rs`), so the block crosses both slow links at once. A part that has stopped growing starts nothing. A liar gains nothing, since it could always start a fetch by claiming k chunks.
- Above 128 validators, a node asks a peer back whose Sync shows a past height that it lacks (`catalog/sync.rs`). A holder that returns sends several, so its header leaves at once. Liars can use up these questions, each key once a minute, which leaves things as they were.

Seeds 101 to 120 take 9.0 to 10.5 s from the holder's return. Its uplink alone needs about 6.

**Tests.** `faults/a-lone-stranger-has-a-large-block`, `an_overdue_fetch_does_not_wait_…`, `a_part_of_a_block_that_has_stopped_growing_…` and `a_peer_that_shows_a_lacked_header_…`.

**Cost.** A client's node may fetch a part of a block that never becomes whole, whenever that part grows. A node sends up to two more Syncs a second.

**What failed.** Seed 1 took 14.0 s if an overdue fetch begins on any claim and the header waits, 14.0 s if a `Watch` does not count, and 14.1 s with both. By reading, the second also has every node dial at full speed when a proposer withholds a block.

**Attacked, and it held.** A third of 100 made claims that grow for ever, at three rates, and sent nothing or a drip. A whole holder's block or eight parts came within 2 s of their first being held, and a neighbour's growing copy in 8.4 s (scripted, 25 cases).
Up to 60 decoys whose claims grow kept a block for 3.2 s at most. A third of 250 that sent Sync with absurd slots and sets, and never answered, drew 125 Syncs in 70 s.
With 44 liars that ask for headers and claim all heights, the scenario above took 9.9 and 10.6 s from the holder's return (simulated). It was not checked that they had used up the questions at that moment.
