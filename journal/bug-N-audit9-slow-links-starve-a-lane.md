# N-audit9: slow links among eight starve a lane

**How it showed.** Five of eight real validators had links of 6 Mbps, and the others 9 to 20. Some blocks of 2 MB took up to 4.3 s, where 1.25 floors and 0.3 s are 3.63 s. `702784d` took up to 4.1 s.

| cause | fix |
|---|---|
| A fast proposer's bursts overflowed a slow downlink, so its path was taken for a thin one, and halved again and again. At three pieces in a period it never carried enough to be judged anew, and it stayed there for 15 s, though it had become the provider of half of each block | A node with up to ten contacts holds no path to less than 16 pieces in a period |
| A fast proposer filled a slow entry's uplink with copies, which went before all relays. Its subscribers starved | Still open. The second fix below was tried: with two lanes, copies have the rank of relays |

| 30 seeds of 10 blocks, simulated | late | worst, in s |
|---|--:|--:|
| before | 11 | 3.91 |
| the first fix alone | 4 | 3.91 |
| the second alone | 7 | 4.26 |
| both | 0 | 3.42 |

With both, 20 further seeds had no late block. The second is not in: it changes every draw among 8 to 11, and with it `faults/a-fetch-beside-tcp-and-false-estimates`, which is near its 12 s, has not been seen to pass.
Among 16, where neither acts, 9 seeds had no late block. The real processes have not been run again.

**Tests.** `one_of_few_paths_is_never_held_…`. `known-issues/N-audit9-slow-links-among-eight` is expected to fail, and passes with both fixes.

**Cost.** Among up to 11 validators, a path that carries under 0.9 Mbps is offered more than that, and loses the rest.

**What failed.** Easing a limit on the word of a few packets, cutting no path while the downlink drops packets, and forgetting a proposer's limit after 1 s each left 1 or 2 late blocks of 120, where there were 2.
