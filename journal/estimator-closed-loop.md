# Measuring links with a closed loop

## The problem

The roster has no rates, so a node must find its own. [The old controller](grants-and-congestion.md)
waited for a queue of 50 ms, which a policer or a short queue never gives, and any subscriber could
talk it down.

## The idea

Offer a little more than is delivered. This design [lost to trains](measuring-links.md), so the
specification does not describe it. Conservation of packets is from Jacobson's congestion avoidance. The aim for the queue, the
headroom that grows while the rate rises, and the test for a competing flow are after Copa. Grants that
the receiver overcommits are from Homa, and the limit on one path is in the spirit of TFRC.

Padding has no controller of its own. It is paced and granted as pieces are, so start-up tests the same
code that a block uses.

## Versions

All figures are simulated, with no rates declared and 30 s of warm-up:
`swell sim SCENARIO --blocks N --diagnose`, with 3 to 8 blocks. They come from a core that changed
between rows, so small differences mean little.

| version | what we saw |
|---|---|
| 1. One number for each direction | `real-links` 1.60 s at once. But uplinks in `brief-storm` were 15% too high, and some in `real-links` fell to a fifth at the end of a block, when only congested receivers were left to hear. |
| 2. A receiver says when it is dropping; a link is full only while it is offered what it has just carried | The worst uplink was at half. `brief-storm` took 2.02 s: the loop's noise was advertised, and loads followed it. |
| 3. A rate for the loop, and an estimate that averages it; a relay aims at a shorter queue than a proposer | `brief-storm` 1.97 s. Two liars still took some uplinks to a seventh. |
| 4. Reports are judged when they are read, not when they come; a fall needs seven readings | With liars, the worst estimate is within 9%. Between blocks they had been the only paths, and so the usual ones. |
| 5. A late packet takes back its loss | Downlinks in `burst-loss` went from 1/6 of the truth to within 3%. We had blamed the bursts, and it was 2 ms of jitter. |
| 6. A proposer with only a guess opens at two blocks a second at most; a run's first packets go at the run's rate | In `port-speed`, with 6 s of warm-up, the first block went from never to 1.83 s. |
| 7. A queue on an idle uplink is another flow's | Beside Cubic the estimate had been a fifth of the link. Such a proposer now delivers to the median validator in 2.8 s, but p99 is 2.9 to 4.8 s over 6 seeds, and the target is 3.0. |

The first test for another flow took a proposer's own burst of handshakes for one, and `brief-storm`
rose to 2.04 s. Its samples are now 200 ms apart.

## What made no difference

In `brief-storm`, a downlink queue of 100 ms instead of 70, a first overcommitment of 1.2 instead of 1.05,
and a slower drain each moved p99 by under 5 ms.

## What it costs, and what it does not do

- `brief-storm` takes 1.975 s over 7 seeds of 8 blocks. The old controller with true rates took 1.96 to 1.98 s.
- A run fills one direction for two or three seconds. A block that begins meanwhile ends the run, but
  waits behind the queue that it has left.
- Runs are spread out, so they do not find an uplink that many validators share. The first block does.
  In `shared-links` that block is late for a seventh of the validators, and p99 is 2.1 s.
- A link that doubles is followed only when traffic presses it. A lightly loaded relay goes on
  advertising the old rate.
- A peer that acknowledges packets that it never got is only diluted, not left out. A third of such
  paths moved the estimate by less than 20% in the unit test.
