# Overload, and catching up under load

Figures are simulated, on one seed, unless they say otherwise. [The release's figures](figures-of-wire-version-3.md#overload-and-faults-under-load) are later.

## A healed partition

Live blocks took up to 7.3 s at the nodes that came back. A trace of one showed three causes.

- It was told of four missed blocks at once. They went live, oldest first, and that queue drained at the third of the link that was spare.
- The bucket bounded requests only while a live block flowed, and overdue blocks had a quarter of the link *during* each live one.
- Holders that waited behind those queues were blamed, until nearly every peer was avoided.

Missed blocks now become old. The bucket paces every request, at the rate that live blocks leave at that moment, and pauses pay for the least rate in advance. A holder that is sending other blocks gets no strike.
Together these took the slowest block from 7.3 to 1.0 s. They were not timed apart. On links of 2 Mbps it was still 2.7 s, since the fixed 64 kB/s is a quarter of such a link,
and the proofs of small blocks were not charged. With both mended it is 1.3 s.

## A burst at 100%

Every uplink was full, and a quarter of it was no block's bytes. Efficiency counts twice: it sets the backlog, and the pace at which that drains.
The table gives the first slot from which all blocks took under 1.2 s. The limit is 46.

| change | slot |
|---|--:|
| none | 48 |
| *rejected:* a relay goes before the copies of blocks that are 0.7 s later | over 50 |
| *rejected:* no boost of grants | over 50 |
| seeds keep their quota in a backlog, although busy providers seem to withhold (with longer timers, which later gained nothing) | 43 |
| and the receiver calls off what lanes owe beyond its deficit | 36 |
| *rejected:* with those two, grants that fall below their shares on a long queue | 44 |
| kept: those two, subscribers stay with a proposer in a backlog, and the two mends below | 34 |
| the same without calling off | 37 |

A request for the deficit was cancelled by the call-off that followed it. And a provider that had sent chunks before they were called off ignored the next request, so the block stalled for 3 s.

We had guessed that loss was the cause. But 4 of its 9 points are dropped in front of the uplink, which wastes none of it. Sending at 96% of the estimate gained two slots, and would cost every idle block, so it was left out.

## Back-pressure

The backlog counted only as far as *delivered* blocks had been late, and blocks of several slots were never delivered live. Each also passed the one before it, so the first came last, after 51 s.
Now three waiting blocks are evidence too, and a proposer counts what its monitors lack. Blocks of one length that will be late anyway keep their order.
On four real nodes with 20 Mbps, one proposer offered 8 MB a second for 40 s: 29 blocks were refused, and the other 11 came within 7.7 s.

Judging a stream at each write was not enough. The slices of streams that were then refused kept accepted blocks for 36 s. No slices are cut behind a backlog now.

Reports in the burst reach 6.2 s, which was at the old edge of refusal. The rule now weighs a block's own length twice, against a higher limit.

## A colluding third

At 50% load, attackers subscribed everywhere and asked beyond every quota. Levels ordered the feeds only within a block, so their feeds of earlier blocks went before honest feeds of later ones.
With the level before the turn, the worst third's p99 fell from 6.5 to 2.0 s. Their reports never cut a block of 50%.

## What stays

- **Reserve.** With `--tune scheduler.pressed_ms=900000`, which turns it off, 2 MB among small blocks took 2.6, 2.6 and 2.2 s on three seeds, against 2.1, 2.0 and 2.0.
  Only the receiver sees its whole link, so one queue needs some word from it. We found no sender's rule that replaces that.
- **The bypass** answers a wrong estimate, and not a full link. Removing it was not tried.
- **The longest-overdue fetches keep their parts of a window,** and overdue ones escape the bucket beside a late live block on an unloaded link. Without those, decoys starved them.
- **Pacing by the estimate slowed a node that underrated its link,** to 1.79 times its floor where 1.5 is the limit. A clear link that has been faster is now tried at twice the estimate, and that node takes under 1.2 times.

One test had passed only because some decoys happened to stall. Blocks that everybody seeks and one peer claims now give way, which also cured N-fetch24.
