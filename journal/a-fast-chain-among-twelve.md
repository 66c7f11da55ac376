# A fast chain among twelve

16 MB every 200 ms among 12 validators, on 1 to 5 Gbps, has a limit of 0.5 s for the worst third's p99. Nine simulated seeds gave 0.41 to 0.54, with four at 0.49 or more.
We traced all validators, and followed the slowest pairs back. The losers are in [a patch](../bench/experiments/overload/README.md).

## Causes

- **A proposer on 1 Gbps sent at 2.** Eleven helpers' trains reach only 1.1 Gbps, so its link was never found full, and was offered twice its correct estimate. A block was over before any reading, and the router dropped its last seeds.
  A burst fills any link, so after one the offer is 1.12 times what has been carried. A local network still doubles.
- **Up to half of all bursts read many times too low,** such as 15 MB/s for 400. The meter began with any padding, and helpers had probes of their own. It now ignores what came before the burst was due.
  Twelve real nodes then read 63 to 92% of their uplinks in the better of two bursts, on a saturated host.
- **Three lanes were too few for near entries and spare seeds.** Neither needs four.
- **A lane that trickled was waited for.** Its provider was slow and stood in for the proposer, or was seeding the next block. Only a quiet lane was made up for. Now a lane counts by its rate once most others are done.
- **The proposer's own subscribers heard of its block last.** They are near, and the farthest entries are seeded first. They need a round trip to a substitute, so they now get the header at once.

## What each is worth

Worst third's p99, in seconds. Differences under 0.02 are noise. The rows also differ in two small rejected changes, `XL` and `XSP`.

| | seed 2 | 4 | 6 | 9 | 11 |
|---|--:|--:|--:|--:|--:|
| before | 0.538 | 0.494 | 0.500 | 0.496 | |
| near entries alone | 0.472 | 0.538 | 0.490 | 0.500 | |
| bursts, spare seeds last and the early header, without near entries | 0.448 | 0.462 | 0.486 | | |
| both, and own seeds wait for earlier blocks' relays | 0.458 | 0.446 | 0.438 | 0.470 | 0.552 |
| both, and trickling lanes are made up for: our choice | | 0.490 | | 0.440 | 0.408 |

Of ten fresh seeds, nine then gave 0.41 to 0.49, and **one 0.53**. With 4 MB every 400 ms on a tenth of those rates, p99 fell from 0.67 to 0.57 s, and with 1 MB from 0.27 to 0.23.
Among 60 validators it gains 0.01 s at most: 0.434 and 0.422, against 0.434 and 0.432.

| rejected | why |
|---|---|
| own seeds wait for the relays of earlier blocks | it delays a whole block for three subscribers: 0.454 against 0.422 among 60 |
| substitutes are chosen more by uplink and less by chance | four took the same member, and seed 9 went to 0.548 |
| a burst raises the estimate from 1.25 times, not 2 | the mean of nine seeds went from 0.464 to 0.474 |

## A lost header passed for withholding

`short-slots-storm` then took 0.68 s on one seed, where it had taken 0.60. Both copies of a substitute's header had been lost, so its pieces could not be checked, and it was blamed.
The blaming node seeded a quarter more for a minute, and had two turns in a row on the slowest uplink. On a lossy network, a mute provider whose pieces have arrived now counts only as late. That seed takes 0.61 s.

## What is left

The slowest pairs are in Singapore or Sydney, in a set where some lane has no member in Asia, or only a slow one. Their chunks cross an ocean twice, after 0.15 s on a slow proposer's uplink.
The first four blocks of a run have no limit on their seeds, and made the one miss.

On the final code, nine of ten more seeds gave 0.41 to 0.48 s, and one 0.51.

**A colluding third at half load became slower,** which we found only in the final figures: 1.36, 1.63 and 2.07 s, against 0.93, 1.24 and 1.36 on the same seeds before. The limit is 2.0.
One traced receiver asked for deficits twice as often, and heard no honest backlog over 0.8 s. So we suspected the rule for trickling lanes, which adds requests where every honest uplink is full. [That guess was wrong](seeds-that-waited.md), and the cause is mended.
