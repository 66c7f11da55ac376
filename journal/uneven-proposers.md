# Uneven blocks from several proposers

## The problem

[The limit on floods](the-cost-of-a-small-block.md#floods-again) was tuned with honest blocks of one size. On one seed of `proposers/everybody`, the slowest pair then took 5.9 s.
That looked like a rare tail, and was not. With Pareto sizes at 69% of the slowest link, 24 validators had a p99 of 7 s, and some blocks took 13 s. The audit found the same on real nodes.

Traces showed three causes.

1. **Long blocks starved.** A block of over 1.5 shares had only what the others left of 80% of a downlink, after generous allowances. At that load this was less than such blocks bring.
2. **Virtual Clock punishes the use of idle links.** After one long block, its proposer's short ones counted as queued for seconds. One lacked four chunks, and first asked for them after 4 s.
3. **Short blocks had no quota.** Each took the others in its slot to be like itself, and a long one after a short one was left out of the load.

## What we did

These are simulated, with one seed each. Each row adds to the one before, and has the worst third's p99 and the slowest pair in seconds.

| | 16 proposers, 85 kB to 1 MB | 4 proposers, with single slots at 130% of the link |
|---|--:|--:|
| before | 4.5; 6.9 | 5.5 (pooled); 15 |
| the strict limit only at a downlink that cannot carry all, and clocks that restart when no backlog is left | not run | 4.8; 5.9 |
| quotas by the fullest recent slot | 0.77; 1.2 | 3.6; 4.7 |
| one full slot is no overload | 0.50; 0.87 | 2.6; 2.9 |

The second row alone took `everybody`'s slowest pair to 0.35 s. With only its first half, a case of 24 proposers still had a pair of 7.2 s. The restarting clocks, in an early form, made that 0.85 s.
Counting every block in the load cut the download of the most uneven case from 1.84 to 1.64.

The price is a little of the protection. Under a flood of about 1.2 times the slowest link, honest blocks took 0.56 s in place of 0.49 s. With even blocks and no flood they take 0.68 s.

A flood of 30 s, which is long enough to meet refusals, had made honest blocks take 0.71 s in place of 0.40 s. Between refusals its backlog could fill a downlink to the brim.
With a fifth kept free at all times, they took 0.49 s.

## What did not work

- **One state of overload for the network, by the slowest links' backlog.** It suited uneven traffic as well. But that rate is a guess until downlinks are measured, and a flood then made 0.33 s into 2 s. That build also had the next idea.
- **Ending a block's wait once the links have had the time for it.** Moving it to the front let a flood go first. Only letting its receivers repair it still made honest blocks take twice as long under a flood.

## Short streams

Four proposers streamed blocks of 40 to 350 kB over 10 Mbps. Their slices had about 20 kB, and cost 2.1 times their bytes. The slow validators never got 114 pairs.
On loaded links such a stream now goes as a plain block: the download is 1.55, and the slowest pair takes 3.3 s.
