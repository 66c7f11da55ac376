# Sharing a link with TCP

## The problem

Swell ignores random loss and wants a whole link for a second and a half. That could starve a TCP
flow. It also [yields to a queue](grants-and-congestion.md), and Cubic always builds one, so Swell
could be starved instead. The simulator has no TCP, so this needed the kernel.

    sudo bench/share-with-tcp.py scenarios/brief.toml --blocks 3 [--proposers]

The script puts endless Cubic flows through some validators' caps, each a 100 ms drop-tail queue.
It fails if TCP has under a tenth of the link during any one block, or Swell is slower than a quarter
of the link would allow. **It does not pass everywhere**; the cases are below.

## Relays and receivers

Real processes on kernel links at `922c0ef`, 3 blocks of 2 MB, ranges over three seeds (two in the
storm). Several runs shared the host, which was saturated at moments. *Mixed* is 28 validators, 40%
at 12.5 Mbps and the rest up to 62.5, with the world's delays. TCP's own path has no delay.

| network | TCP shares | its share in a block (least) | overall | Swell there: median (worst), s |
|---|---|---|---|---|
| mixed | the uplink, from a neighbour | 68-86% (52%) | 91-96% | 1.62-1.65 (1.67) |
| | the uplink, from the same host | 39-55% (21%) | 84-88% | 1.63-1.66 (1.74) |
| | the downlink | 25-29% (17%) | 74-75% | 2.09-2.18 (2.45) |
| `brief` | the uplink, from a neighbour | 53-65% (39%) | 82-87% | 1.90-1.94 (2.01) |
| | the uplink, from the same host | **5-8% (5%)** | 69% | 1.90-1.92 (2.00) |
| | the downlink | 19-27% (15%) | 68-69% | 2.34-2.50 (2.77) |
| `brief-storm` | any of the three | **5-9% (4%)** | 28-34% | 1.97-2.03 (2.08) |

The other validators hardly notice. Their p99 is 1.70-1.71 s on mixed links, against 1.65-1.66 with
no TCP, and 2.00-2.02 s in `brief` either way. A validator that shares its downlink misses the 2 s.
In one run of 16 blocks, longer than a link remembers its best delay, the downlink's TCP kept 26%.

Two cases fall short of a tenth while a block passes.

- **A sender on the capped host itself, where Swell needs all of the uplink.** Linux lets such a flow
  queue only a few packets, so it never builds the queue that we yield to. Yielding at 5 or 15 ms
  above our own queue, instead of at 50 ms, raised its share only to 8-9%, and the first cost
  `brief-storm` 20 ms (simulated). We left it. A fair queue on the host should cure it; we did not try.
- **5% random loss.** Cubic is then held to a few packets a round trip, and our queue lengthens that.

## A bug: the proposer gave way altogether

With Cubic on the *proposer's* uplink, everybody waited up to 8 s. Two senders at full rate overflow
the queue at once, which read as a link of 0.18 of its declared rate. An estimate grew back only when
the queue was empty, and Cubic's never is.

The two causes look alike at first, but not afterwards: going slower drains a queue of our own. So
if the level has fallen to its floor and the queue still stands, with little loss, the estimate is
now raised again. Mixed links, 5 blocks, every proposer shared, real, side by side:

| | p99, seeds 0, 1 and 2 | TCP in a block |
|---|---|---|
| before | 8.13, 8.46, 5.63 | 63-74% |
| **undoing the cut** | **4.48, 3.87, 4.21** | 57-61% |
| also starting later blocks at the floor, for 20 s | 4.46, 3.70, 4.05 | 52-58% |

The third was not worth its state. Simulated p99 is unchanged, to the millisecond, in `brief`,
`brief-storm`, `full-blocks`, `scaled-storm` and `overstated-links`.

This is better and not good: half of the link would give about 3 s, and the script still fails these
runs. It takes a second to find out whose queue it is, and that is spent at the low rate. A proposer
should not share its uplink with bulk traffic.

## A wrong finding

At first the downlink's TCP got 4% during a block, and we began to redesign the delay baseline. A
trace showed a queue of 12 ms where Cubic should have had 80. Its sender was on the same host as the
cap, and was held to a few packets, as above. Sent through a router, as it would be, it gets 26%.

## With the link controller

Real, at `53d3992`: `brief` cut to 24 validators, 4 blocks, two seeds. The host was saturated, at a load of 50 to 110 on 32 cores, so the times are upper bounds.

| TCP shares | its share in a block (least) | overall | Swell there: median (worst), s |
|---|---|---|---|
| the uplink, from a neighbour | 42-43% (34%) | 78-80% | 1.90-1.93 (1.95) |
| the uplink, from the same host | 12-15% (**6%**) | 70-72% | 1.89 (1.93) |
| the downlink | 18-19% (14%) | 65-67% | 2.25-2.27 (2.56) |
| every proposer's uplink | 17-19% (12%) | 71% | 2.38-2.44 (2.61) |

With shared proposers, the other validators' p99 was 2.51 and 2.68 s. The sender on the capped host itself fell under a tenth in one run of two, for the reason given above.
With all 100 validators the host added a second to every block, so that run says nothing.
