# T7: honest networks pass 2 s

Figures are simulated unless they say real. Differences are on paired seeds, with 95% intervals.

## Mended

**A proposer that underrates its uplink** took 2.6 s for 0.9 MB. It now opens at [a rate that meets the deadline](bug-T6-liars-slow-the-proposer.md). Test: `links/low-estimate-and-few-paths`.

**A receiver that underrates its downlink** took 3.7 s. A burst of random loss on a slow train looks like a policer, and left estimates at a fifteenth to a twenty-third of the link.
No train runs beside a block, and the block raised the estimate by only a fifth in each reading. Now a live block that would take over 1.7 s at the estimate is granted twice what the last 50 ms brought,
unless the link has a queue or drops packets. The estimate itself still moves only on evidence. A path's limit also doubles while the path loses nothing; it had taken 1.6 s to recover.

| p99 of a run, mean | before | after |
|---|--:|--:|
| the scenario that showed it, 60 seeds | 1.27 s; 6 broke P2a | 1.08 s; 2, for estimates of the uplink that are also false |
| two of 12 believe a fiftieth, 20 seeds | 2.27 s; 16 broke P2a | 0.87 s; none |

Tests: `links/a-receiver-underrates-its-downlink`, `links/downlink-believed-at-a-fiftieth`, and two in `capacity/grants/tests.rs`.

*Cost.* None was seen in `brief-storm` (+0 ± 12 ms), `scaled` with 100 validators (+1 ± 2), `few-validators`, `thin-uplinks` or `halved-link` (6 seeds each). A link that really is too slow is overfilled for a moment.
Behind policers and short queues that are two and a half times too slow, p99 moved by +6 ± 34 ms, and 5 blocks of 80 were late against 3.

*What failed.* Going back to Startup when a confirming train passes mends one way into a low estimate. But behind those policers 10 blocks were then late. Raising grants for every block cost `brief-storm` 6 ± 10 ms.

**The fastest 30% die at the publish** took 2.3 s. A lane with one slow survivor kept a fifth of the seeds for 1.8 s, since its share came from the claims of before. Some receivers had nothing of it.
In a small network a lane's share is now [bounded by its members that answer](bug-T8-liars-that-share-a-lane.md). No tuning of grace, probes, contacts or monitors had helped.

## Open

**`brief-storm`** has a p99 of 2.005 to 2.015 s on real processes (three runs at `c9f435f`), 1.97 simulated, and 2.14 to 2.26 with the world's delays. One later run on 10 cores of a busy machine had 2.11 s (real). [Where the time goes](../the-last-milliseconds.md) has not changed.

| | ms |
|---|--:|
| 2 MB at 10 Mbps | 1,600 |
| with framing and proofs, 9.1% | 1,746 |
| with 5% sent twice | 1,838 |
| with the headers, encoding and rebuilding | 1,860 |
| with the longest delay of the world, Stockholm to Sydney | 1,996 |

Relays must send as much as the proposer. So around the world 2 s leaves 4 ms for two more hops, each with its resends, and is out of reach of this wire and commitment. With no delays it is not forbidden, and we found no waste to mend it with.
With 70 validators and none dead it takes as long (1.978 s against 1.972, 8 seeds), so dials and probes of the dead cost nothing. Half of the pacer's queue gave −6 ± 12 ms.
Larger grants, less lead for proofs, fewer moves of providers and a higher price for overload each gave under 5 ms. Test: `T7-brief-storm-around-the-world`.

**64 MB under 5% loss** takes 2.11 s on average and 2.21 at worst (8 seeds). The bare bytes take 1.28 s. A chunk is two packets, so framing and proofs add 10%, and 9.75% of chunks are lost: 1.56 s.
Coding and handing over take 0.27 s, and the way to Singapore 0.11, which leaves 0.06 for relaying and resends. Sending only the lost fragment again needs a new transport message. It would halve the loss,
and with half the loss the block takes 1.99 s, and one seed of 6 is still late; with none, 1.95. Evener loads gained 35 ± 32 ms, and more entries nothing. Test: `T7-a-block-of-64-mb-under-loss`.

**The first block behind a shared uplink** takes 2.5 s on average and 3.0 at worst (20 seeds). Slow receivers at the site choose providers that are near, and so all behind that uplink.
Every lane then slows together, with one queue and one loss, just as if their own downlink had. No measurement shows this before traffic from many members meets. None of these was enough, on 10 seeds:

| | change, ms | seeds late |
|---|--:|--:|
| lanes may move while a downlink brings far less than trains found | +1 ± 41 | 10 |
| that, and a stricter test of lagging | −14 ± 98 | 10 |
| providers within 60 ms all cost the same | −266 ± 212 | 9 |
| all of those | −237 ± 226 | 9 |

The third costs calm networks 11 ± 6 ms at the median, and mends no promise, so it was left out. An operator who knows of the shared uplink can set `max_up_mbps`. Test: `T7-first-block-behind-a-shared-uplink`.

**A proposer's slow disk** adds its one sync, which already runs beside the encoding: 1.96 s with syncs of 0.3 s, and 2.17 with 0.5. That cannot be mended without losing turns.
Suppose that a header leaves less than one sync after `publish`, and the power fails. The disk may then be exactly as it was before the call, and a node that starts from it must not sign that slot.
So neither may a node that was stopped just before the call, and had signed nothing. A reservation ahead of the turn thus costs a turn at such a restart, and we keep the turn.
Sending pieces before their header would not do either, since no receiver can check or relay them: 0.5 s, 1.40 on the slowest downlink and 0.11 of distance are over 2 s. Test: `T7-the-proposers-disk-is-slow`.
