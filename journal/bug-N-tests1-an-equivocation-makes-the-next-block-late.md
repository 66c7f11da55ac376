# N-tests1: an equivocation makes the next honest block late

**How it showed.** Among 100, one proposer signed two blocks of 4 MB, 1.5 s apart. The honest 2 MB of the next slot then took 3.1 to 4.0 s on three seeds of three, where 2.8 are promised. `702784d` did no better.

**The cause.** A contested block goes behind a live one at each sender, but a sender that has nothing of the live one for a peer fills the gap with it. A receiver on 13 Mbps got as much of the second root as of the honest block,
for three seconds. Reserve exists for just that, but a receiver sent it only if it had uncontested blocks of two slots. So an equivocator's blocks had more of the downlink than an honest proposer's would.

**The fix.** A live block also reserves the downlink while a contested one is still coming in. Nothing changes at a node that has no contested block, and no message or format changes.

**Tests.** `a_block_reserves_the_downlink_against_those_of_an_equivocator`, and `scenarios/attacks/equivocation-just-before.toml`, with the seed that showed it: 2.30 s, where it took 3.52.
On 20 fresh seeds the last receiver took 2.0 to 2.4 s. Among 40, with both roots sent 0.2 s before the next slot and more blocks after it, 4.25 s became 2.45. Among 250, in `attacks/timed-equivocation`, 3.13 s became 2.39.

**Cost.** A contested block waits at a slow receiver until the honest one is in, which has the link for 4 s at most. For the last client that had asked for one of the two roots, 8.8 s became 9.0, and the worst of the 20 seeds took 9.1.
Among the 40, 10.8 s became 10.6, and among the 250 it is 10.8.
