# What the fixes cost

Each bug's file gives its own cost. This is their sum on live blocks: 702784d beside 6b8fcde, simulated, on 12 paired seeds of three blocks.

    scripts/paired.py -n 12 -s scenarios/{scaled,scaled-storm,brief-storm,attack-third-100}.toml old=… new=…

| scenario | p99 before, ms | after | difference | worst block, before and after |
|---|--:|--:|--:|--:|
| `scaled` | 1,592 | 1,594 | +1 ± 2 | 1,628 and 1,614 |
| `scaled-storm` | 1,705 | 1,709 | +4 ± 10 | 1,756 and 1,784 |
| `brief-storm` | 1,975 | 1,973 | -1 ± 6 | 2,010 and 1,994 |
| `attack-third-100` | 2,280 | 2,294 | +14 ± 29 | 2,532 and 2,508 |

No block was lost. One block of `tidewater-storm`, with 1,000 validators, took 1.738 s in both.

The real costs are in availability. A node that cannot be sure now says "ask again" or gives up a turn, where it used to say *missing* or sign (W2, W5, W6).
And custody can take twice the disk for a while after a long stop (L11).
