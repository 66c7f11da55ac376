# Backlogs under lasting load

We simulated about 40 random scenarios of 12 to 150 validators at 40 to 80% load, with up to twelve proposers, and with restarts, pauses or cuts. Most broke the 12 s.
Two defects came of it: [M40](bugs/bug-M40-later-blocks-pass-a-long-one-for-ever.md) and [M41](bugs/bug-M41-margins-take-the-link-of-a-node-that-catches-up.md). Six small cases were also run on 2e02cc78, which has both.

## What each change gave

These are the longest waits in seconds, on one seed each. The first table's last column is of an earlier rule, which a flood could abuse. The present one helps less, and these three were not run again.

| uneven blocks | before | a starved block asks, and gets no margins | and is passed for 6 s at most |
|---|--:|--:|--:|
| 12 validators, 2 proposers, 70% | 32 | 17 | 14 |
| 60 validators, 2 proposers, 75% | 28 | 21 | 15 |
| 100 validators, 4 proposers, 65% | 31 | 20; 150 pairs over 12 s | 21; 9 pairs |

| an outage | before | least quota for relays | and for copies | and the rate that is left |
|---|--:|--:|--:|--:|
| 2 s at 60%, 8 proposers | 25 | 19 | 15 | 15 |
| 4 s at 65% | 18 | 17 | 15 | 12 |
| 7 s at 65%, 2 proposers | 38 | 38 | 35 | 28 |

## Why catching up still takes over 12 s

At a load L, live blocks take 1.11 L of the link, and more if they are short. So an outage of d seconds needs at least 1.11 L d / (1 − 1.11 L) to make up.
That is 12 s after 4.6 s at 65%, and after 1.5 s at 80%. The guarantees allow for this. The checker's P2c does not: it expects old blocks to get 40% of the link.
Serving the oldest block first would keep the 12 s, and would make that node's live blocks late for as long. We kept the promised order.

Filling all of the link in place of 97%, with a margin of 1% in place of 5%, changed the waits by −4 to +2 s. It was left out.

## Six of 48 proposers restart

`restarts_among_uneven_proposers.toml` kept the 12 s before these changes. Its undelivered blocks were never signed: a restarted node refused its turns for over 5 s while another was down.

## `brief-storm` among 1,000

The first two blocks have a p99 of 2.28 and 2.29 s, and a median of 2.15 s. So all are late, and none is starved: the first chunk comes after 0.1 s, and next to nothing is asked for by name.
A validator sends 1.26 blocks, which takes its uplink 2.0 s. Entries send about 0.45 blocks of copies beside their relays, so the busiest uplinks need 2.5 s. The proposer sends 1.47 blocks.
Some nodes underrate their downlinks by a seventh, but the slowest receivers were not among the worst of those. We found no defect.

## Looked at, and not mended

| case | finding |
|---|---|
| M5, N-carry4, N-fetch2, N-fetch21, M24 | Their scenarios fail as before after the changes above |
| M38 | Its seed 34 passed after unrelated changes, and is now a required scenario. Of 32 seeds only 38 failed, which is now the known issue's. The cause is not mended |
| N-audit9 | `slow-links-among-eight` broke P2a on seven seeds of ten, and breaks it on eight, its own among them. The fast receiver's provider and entries have full uplinks. Earlier races, larger shares for fast lanes and a higher cost of load still left five to eight seeds of eight late |
| M7, and the two restarted holders of X5 | The same. No change was aimed at them |

## A second search

Ten more scenarios had 12 to 16 validators at 20 to 55% load, with rolling restarts, pauses, cuts and up to four proposers. Seven kept every promise. One showed [M47](bugs/bug-M47-a-long-backlog-starts-all-at-once.md).

| case | finding |
|---|---|
| a cut of 6 or 8 s at 40% load, in the other two | The slowest validators take 13 to 14 s. Their links are 85% full throughout, and old blocks get half of what live ones leave. No block is starved. Pacing their starts did not end it |
| M5, in slots of 3 s | Margins took a fifth of each live block's bytes at the node that was behind. It now goes by the pause, and not by the slot. That gains 0 to 2.5 s of 25, and three seeds of eight still break P2a or P2c |
| M24 | With the fix of [M45](bugs/bug-M45-a-follower-that-falls-behind-completes-few-blocks.md), its scenario keeps F2. Live blocks are still late |
