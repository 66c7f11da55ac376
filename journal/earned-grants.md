# Grants that must be earned

**Decision.** A peer has a grant only while something is wanted of it, and keeps it only while its pieces prove useful. A lane that is withheld
tries every claim at once, and no claim ends another's trial. [The specification](../docs/protocol.md#grants) has the rules.

All figures are simulated, and a block's time is its own p99 in seconds. Unless they say otherwise they are for the first block, from a proposer on the slowest link,
with 100 validators and 15 s of warm-up. Most are means of four seeds, so a difference under 0.1 s is no evidence.

## The problem

[The last design](relays-under-attack.md) had a rule for each kind of junk: one for pieces that nobody asked for, and one for pieces that could not be checked.
The search kept finding a third kind. Every linked peer had half of the downlink "since it may propose", never less than 16 kB a second, and a clean record whenever it dialled again.
In a scaled network, that least grant alone gave a third of the validators 85% of a slow link.

We stopped reading totals, and drew a table of one slow receiver: a row for each sender, a column for each 0.2 s, and the new and useless chunks in each cell.
Every step below came from such a table, and nearly every guess that we had made without one was wrong.

## The steps

| what the table showed | what we did | measured on | before | after |
|---|---|---|--:|--:|
| Junk from peers that had long been dismissed | no grant unless asked, and one debt for all that is useless | `found-uncheckable-pieces` | 3.4 to 3.7 | 3.0 |
| Cuts that never reached their peer. Attackers had drained the overhead bucket, and all control waited for it | control that a block has paid for does not wait | the same | 3.0 | 2.7 |
| A far honest challenger dismissed on a liar's claim, just before its chunks came | challengers side by side | `attack-third-100`, 12 seeds | 2.45 | 2.32 |
| Four chunks in a lane, so that every difference was noise | noise is an eighth of a short lane | `captured-tiny-blocks`, 250 validators | 3.6 | 0.65 |
| Twenty trials at once, which were granted three downlinks | trials share a fifth of it, until their answer is due | `found-uncheckable-pieces` | 3.4 | 2.8 |
| Liars in every lane, and nothing to compare with | a lane that brings nothing is in trouble ([since deleted](the-time-to-copy.md#most-of-the-gain-in-p99-was-lost-again)) | `junk-within-grants` | 2.72 | 2.61 |
| Grants eight times too large: the downlink was still a guess, since trains that lacked a third of their helpers never grew | ask the others for their part | `found-uncheckable-pieces` | 3.2 | 2.7 |
| The proposer sent 0.6 B again, for entries that refused the block after passing it on | refused seeds go to the back | `found-late-refusals`, 48 validators | 2.40 | 2.08 |
| Liars in every lane, all equally slow | lanes are judged by the network's pace too | `all-lanes-slow`, 3 seeds | 2.76 | 2.31 |
| | | `seeds-for-a-bare-majority`, 250 validators, 2 seeds | 2.77 | 2.45 |
| A source without proofs won its race with the challenger's proofs | such chunks count for whoever brought the proof | `found-borrowed-proofs`, 48 validators, 8 seeds | 2.94 | 2.56 |

Two smaller steps were not measured alone. Only a peer that delivers has the part of the level that dry lanes leave. And a node that has caught a withholder prefers providers
that have delivered, where it used to take the next that claimed to be idle.

## What we broke on the way

- **Trying all claims at once made junk worse**, from 2.7 to 3.5 s, until the trials had one budget between them.
- **Honest senders ran up debts.** Two that race for a lane send the same chunks. One receiver began its next block with its providers at a thirtieth of their grants, and took 2.6 s
  where the others took 1.9. So a block's sources are forgiven when it is in. An attacker can use that by sending one true piece, and then costs each block what it cost the first.
- **A cap of six challengers** let liars push out an honest one that was merely busy. A silent challenger costs nothing, so there is no cap.
- **A debt under one piece was dropped** at each step of 50 ms, so a sender of 20 pieces a second never had any.
- **A dead proposer made everybody dial in every lane**, since by the pace all of them were withheld. In `dead-proposer-dial-storm` (seed 31000) the mean went from 103 links to 135.
  A lane now dials ahead only if lanes that really flow have outrun it, which gives 105. We first suspected the search for less loaded providers, but it was 135 without that too.

## What honest networks paid

Mean block time on the same seeds, two blocks each. These are too few seeds to see 10 ms.

| scenario | seeds | before | after the first landing | after the last |
|---|--:|--:|--:|--:|
| `scaled` | 6 | 1.580 | 1.581 | |
| `scaled-storm` | 4 | 1.660 | 1.667 | 1.670 |
| `brief-storm` | 6, then 4 | 1.974 | 1.970 | 1.967 |
| `fast-rounds` | 6 | 0.221 | 0.221 | |
| `five-regions` | 3 | 0.327 | 0.326 | |
| `ahead-64`, `known-64` | 3 | 0.385, 0.850 | 0.387, 0.855 | |

The last column includes other changes. One block of `tidewater-storm` took 1.74 s, as before.

## Options that we did not take

| option | result |
|---|---|
| No flood mode | `attack-third-100` goes from 2.30 to 2.77 s, and to 3.18 at worst. It is about providers' uplinks, which no rule at the receiver protects, so it stays. |
| A quarter of the allowed debt for a peer that has yet to deliver | Junk costs 60 to 110 ms less, but a block of `brief-storm` took 2.01 s. |
| Feeding a lane less when its seeds are overdue | We expected a gain where attackers fill lanes. It cost 0.15 s, and 0.6 s at three times the weight. An even spread matters more than the seeds that are lost. |
| Preferring entries that have delivered as providers | 15 ms, which is noise, in eight blocks of nine. |
| A shorter wait for monitors, more doubt, a shorter uplink queue, fewer levels | Each within 40 ms, with filled lanes. |
| Dropping the chunks that waited for another's proof | As fast as crediting them to that other, but a false chunk would go unpunished. |

## What bounds it now

In a traced block of `attack-third` the honest entries had k seeds after 1.7 s instead of 1.4, since liars get half of the first seeds. A chunk then took 0.2 to 0.4 s to reach a receiver,
through uplinks that attackers keep busy. The slowest receivers were 0.25 s behind the median, for the lanes that they had to move.
Junk adds about 30 pieces for each attacker that is asked: the debt that is allowed, and a round trip.

## Where that leaves it

At `a3bc137`, on fresh seeds, at full length and with 30 s of warm-up. No pair was undelivered, and the proposer kept its cap.

| scenario | seeds | p99 | worst block | must | aim |
|---|--:|--:|--:|--:|--:|
| `attack-tenth` | 1 | 1.81 | 1.91 | 2.0 | 1.75 |
| `attack-third` | 1 | 2.24 | 2.46 | 2.8 | 2.3 |
| `attack-third-100` | 2 | 2.08, 2.14 | 2.24 | 2.8 | 2.3 |
| `attack-third-late-turns` | 1 | 2.28 | 2.43 | 2.8 | 2.3 |
| `block-ahead-of-its-turn` | 1 | 1.83 | 1.92 | 3.0 | 2.0 |

In `attack-third-stops` the first block after the attack took **1.79 s**, where 1.75 is expected, and the next nine 1.58 to 1.70.
The first block of `filled-lanes` took 2.74 and **3.03 s** in two seeds. None of the options above helped it.
Among 250 validators, the first block of `junk-within-grants` took 2.77 and 2.80 s, which leaves no margin.
