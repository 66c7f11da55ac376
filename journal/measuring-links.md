# Measuring links

**Decision.** A node finds its rates with [trains of padding](estimator-a.md), and follows them during blocks. The other
design, [a closed loop](estimator-closed-loop.md), lost narrowly. `bench/experiments/closed-loop/build` builds it.

## The problem

The roster used to give each validator's rates, and the controller only corrected them downwards, once it saw a queue of 50 ms.
A review let every operator declare the port's 1 Gbit/s, and p99 was 13 s. With half of the truth declared, it was 3 s. A policer or a
short queue never shows 50 ms of delay. The lab had not noticed, since nearly all of its links queued 100 ms.

## Two designs

Both were built on the same core, `526ad07`, behind the same interface, and with no knowledge of each other.

- **Trains** keep a model: a link's rate is what it delivers while it is known to be full. Finding it is a separate activity, in idle time.
- **The loop** keeps no model. It always offers a little more than is delivered, and padding only gives it traffic before the first block.

Simulated p99 in seconds: the mean over seeds, and the worst. The first ten rows have 8 seeds of 10 blocks and 30 s of warm-up.
`shifting-links` has 4 seeds of 20 blocks, and the rest 6 seeds of 4 blocks.

| scenario | must | trains | worst | the loop | worst |
|---|--:|--:|--:|--:|--:|
| `brief` | 2.0 | 1.83 | 1.83 | 1.83 | 1.83 |
| `brief-storm` | 2.0 | 1.98 | 1.99 | 1.99 | **2.03** |
| `scaled` | 1.75 | 1.60 | 1.61 | 1.60 | 1.61 |
| `scaled-storm` | 1.85 | 1.72 | 1.76 | 1.78 | **1.97** |
| `real-links` | 1.9 | 1.62 | 1.67 | 1.62 | 1.65 |
| `real-links-storm` | 2.0 | 1.74 | 1.79 | 1.79 | **2.00** |
| `wrong-hints` | 1.9 | 1.61 | 1.64 | 1.62 | 1.66 |
| `shared-links` | 2.0 | **2.22** | **2.58** | 1.98 | **2.28** |
| `five-regions` | 0.38 | **0.40** | **0.55** | **0.40** | **0.47** |
| `fast-rounds` | 0.28 | **0.36** | **0.65** | **0.46** | **0.76** |
| `shifting-links` | | 2.97 | 3.03 | 3.01 | 3.19 |
| `full-blocks` | 1.9 | 1.67 | 1.70 | 1.67 | 1.69 |
| `port-speed`, with 12 s of warm-up | 2.0 | **15.2** | **21.7** | 1.83 | 1.87 |
| `modest` | 2.0 | 1.65 | 1.70 | 1.64 | 1.81 |
| a third claim 70% loss, and attract the load | 2.8 | **3.66** | **5.05** | **never** | |
| a proposer beside Cubic | 3.0 | **3.14** | **3.43** | **3.08** | **3.61** |
| seeds that break a promise, of 1,600 small networks on real links | 0 | 4 | | 5 | |

The old controller broke a promise in about 22 of 1,900 such seeds.

## Why trains

In a calm network the two cannot be told apart. The loop's worst seeds missed three musts in storms, which are the point of the project. And a
third of liars stopped it altogether, since it has nothing but the present traffic to go by. Trains have a measurement to return to.

Their own disaster, `port-speed`, came from believing a hint until the first search had ended. That seemed the easier thing to mend, and the loop
had shown how. [Their journal](estimator-a.md) goes on from here.

**Wrong guesses.** Each design had been tuned on a seed or two, and met the musts for `five-regions` and `fast-rounds` there. Eight seeds showed
that neither did. We took that for the estimators' fault, and it was not: in some seeds [a proposer's headers waited](the-upload-cap.md#splitting-it-in-advance)
behind its other control messages.

## On separate machines

Real, at `1e3876b`: 32 virtual machines with one production binary each, at MTU 1500. Their caps and delays were made outside Swell: eight links of 100 Mbit/s, the
rest 200 to 500, and four sites 60 to 200 ms apart. No rates were declared, and the nodes had 30 s. One run of `bench/machines.py`, with 20 blocks of 16 MB:

- p50 was 0.97 s, **p99 1.63 s** and the worst 1.67 s, over 600 pairs, with none wrong. The floor is 1.28 s.
- One machine was lost with its record, so its 20 pairs are not among those. The script counts them as undelivered.
- Before the first block, 60 of the 62 estimates were within 5% of the cap. The other two were downlinks at 1.6 times the truth, which took their own queue for TCP's. Blocks corrected both.
- After the last block, two uplinks were believed at about 0.8 of the truth.

## What measuring costs

Real, on one 32-core machine: `a64efa2` with true rates, and `ced6f75` with none, alternately. Three runs of 5 blocks each; p99 in seconds.

| | true rates | measured | CPU ms a node a block |
|---|---|---|--:|
| `brief-storm` | 2.005, 2.040, 2.022 | 2.036, 2.057, 2.027 | 157 → 167 |
| `scaled-storm` | 1.842, 1.807, 1.801 | 1.829, 1.840, 1.819 | 126 → 138 |
| `full-blocks` | 2.044, 2.089, 1.970 | 1.935, 1.966, 1.998 | 372 → 366 |

The ranges overlap. But the median block of `brief-storm` is 24 ms later in every run, and on this machine both versions miss its 2 s. `full-blocks` saturated the host in all six runs. These figures include the new core
and [the panel](colluders.md), as well as the measuring.
