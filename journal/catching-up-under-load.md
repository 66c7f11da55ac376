# Catching up under load

## A restart at 65% load

[M23](bugs/bug-M23-missed-blocks-wait-behind-later-ones-until-they-expire.md) has seven real nodes in one lane. One of 30 Mbps is down for 7 s, and misses about 40 blocks.
Each row adds to those above it, and is one run on a busy machine.

| change | missed blocks that were late | what the node's log showed |
|---|--:|---|
| the order of asking | 14 | old blocks got 3% of the link, and surplus 21% |
| missed blocks are stopped at all lane-mates | 13 | 0.9 MB passed the first blocks, where 5.7 MB had |
| no more seeds for a node with a backlog; refunds of requests | 12 | the proposer raised no quota, where it had raised 52 |
| proposers heed a slow downlink while most are unknown | 0 | old blocks got 12%, and live ones came within a second |

The last was the main cause. Proposers knew too few downlinks, so they took the mean uplink for the pace, and set no quota.
The slow node's queue then delayed each Stop, which brought more surplus, which kept the queue full.

Two weaknesses remain. A downlink that is slower than the pace has a quota for relays, and none for the copies in its own lane.
And a holder sends a peer no old piece while it has a live one for it, so the 8% depends on holders that are idle.

## The counts over the upload cap

| count | finding |
|---|---|
| six times the cap, after a blackout | [The checker counted old blocks](bugs/bug-N-late3-the-checker-charges-a-proposer-for-a-long-refill.md). We reproduced it among ten validators |
| up to 3.2 times, among liars | [Liars drew earlier blocks](the-final-audit.md#the-count-over-the-cap), which the cap does not count. Nothing was changed |
| 2.40 to 2.44 blocks, and 6.1 with counters that disagreed | Not traced. They came from starved machines, and we did not repeat those runs |

## `brief-storm`

We found no defect in `swell sim scenarios/brief-storm.toml --blocks 3 --diagnose`. The first chunk comes after 35 ms, and the last after 1.95 s.
The median uplink is busy for 1.98 s: it sends 1.24 blocks, of which 0.06 are resends, 0.06 surplus, 0.04 proofs and 0.04 control. So the links bound it, and real nodes stay at 2.03 s.
We did not look at the 2.4 s among 1,000.

## A follower's order of asking

After a cut of 30 s at half load, a follower gets most of 60 blocks in the order of asking. But three of the first fifteen had not come after 60 s.
We suspected that a root goes to the back once it has been asked for. Letting it keep its place unless the upstream had failed to offer it left four late, so that was undone. The cause is not traced.
