# Leeches and deadlines

The first full run of the simulations with [deadlines](earliest-deadline-first.md) found three faults in the transfers. Times are simulated seconds, of one run each.

## A deadline is no priority

**The problem.** A feed of low priority was only postponed, by 1.2 s for each level. That protects honest peers only while the uplink can serve everybody in the end.
Leeches ask for more than that. Their backlog grew, each part of it fell due, and it then went before every later block, and before the node's own seeds.

**How we knew.** In each late block the first chunk came late, and the proposer's uplink was full of *relays*. One proposer sent 26 blocks' worth of them in 6 s, and no seed.

| | before | seeds pass a block of over 3 s, if there is no backlog | also, only the first level of an overdue block keeps its deadline |
|---|--:|--:|--:|
| `attacks/found-unasked-relays`, the worst block | 5.03 | 2.01 | |
| `attacks/lane-eclipse`, the block that was late | 2.95 | not run | 1.88 |
| `overload/a-third-colludes-at-half-load`, the worst third | never | never | 0.84 |

The first rule cannot mend the last case, whose blocks take longer than their slots and so always count as a backlog. The second acts only where priorities count, so honest networks send what they did.

**What is left.** That scenario holds on seed 2, and fails on seed 1. There leeches still delay the honest subscribers of low priority for as long as a block is not overdue.

| the worst third | seed 1 | seed 2 |
|---|--:|--:|
| as shipped | 3.88 | 1.10 |
| a block is overdue after 0.5 s, not 2 | 3.28 | 0.95 |
| a level postpones by four hops, not one | 2.50 | 1.07 |

Neither meets the 2.0, and the second changes the order in honest networks too. So we kept neither. The second, limited to floods, is the better lead.

We did not build a later deadline on the uplink alone for all feeds of an overdue block. The head of a peer's queue would then wait behind the leeches, even after a Stop, and hold up that peer's later blocks.

## A blob that was 31 chunks short

In `attacks/late-on-items`, liars were most of the 15 that confirmed a blob. Honest nodes held 336 of its 367 chunks, and said More when the block came.
The proposer then lifted that blob's limit altogether. Its uplink sent all 370 remaining chunks before a report could stop it, so the block had no allowance left, and waited 6.5 s for the cap to end.

The limit now rises by twice what most monitors lack, and a sixteenth of k. The scenario's worst block takes 0.73 s. The rules above had already moved the run off that path, with a block of 1.16 s at 2.34 times its bytes, so only the unit test shows this change alone.

## An outage of 474 ms

A draw on the proposer waited out a silence from 200 ms on, but restarted its clock only after one of 500 ms. So an outage between the two ended the draw just as chunks came again.
Every such pause now restarts the clock, up to 6 s in all. `faults/jitter-reorders-a-burst` went from 15.6 to 9.8 s.

[M38](bugs/bug-M38-one-outage-uses-up-both-bursts.md) is not mended. Its old seed passes by chance, and is now required as `faults/outages-hit-both-bursts`. Of 45 other seeds, two miss the 12 s, and two more have a live block of over 2 s.
In both runs that we traced, the proposer served the burst and then refused for 5 s. Slow holders say that they reach an asker until it has drawn on them for 3 s, and it reminds them all only once the draw begins.
Earlier reminders would mend that. But every validator with a slow downlink would then send them, and turn to the proposer, so we did not try it.
