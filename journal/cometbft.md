# A chain on CometBFT, and a fair opponent

[The example](../examples/cometbft) shows that [rounds and old blocks](rounds-and-history.md) are enough for an engine that we did not change.
Its README has the result. All figures are real, from a machine that was over 90% busy.

## Tuning the gossip

CometBFT 0.38 sends each part of a block to nearly every neighbour, so the number of neighbours matters most. One trial of 8 heights each:

| neighbours | median | upload, in blocks |
|---|--:|--:|
| 15, with the default settings | 4.71 s | 12.8 |
| 15, with no rate limit, 16 kB packets and 10 ms pauses | 3.43 s | 13.6 |
| 8, the same | 1.82 s | 7.3 |
| 6 | 1.43 s | 5.4 |
| 4 | 1.53 s | 3.1 |
| 2 | 1.06 s | 1.2 |

We had expected the best at four or six. It is a ring, which comes within 0.15 s of Swell at p99, and sends less. But two faulty validators
cut a ring, and here its eight hops cost no delay. So the run tunes and reports two networks: the fastest, and the fastest that survives a third.
Rates, packet sizes and pauses are tried one at a time for each. Swell gets no tuning.

## What went wrong

- Random consensus keys gave each trial another order of proposers, and so another share of slow ones. The keys are now fixed.
- "Caught up" first meant a vote before anybody had finalised that height. A validator on a slow link is seldom among the first two thirds.
  It now means a vote before the next height is final.
- One restart took 16 s to vote again, and we suspected Swell. It had fetched the 36 blocks in 4 s, after CometBFT took 3 s to begin its own sync.
- CometBFT logs every part as often as it comes. With six neighbours that filled a disk, at 8.7 GB after 25 heights. The run now trims those logs.
