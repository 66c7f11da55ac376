# N-conf3: followers of a proposer that repeats a block wait until it stops

**How it showed.** `swell search` broke F2 with seed 9402825: a follower asked for a block for 33 s. Seed 9404632, where it took 12.3 s, has the same ingredients.

Reduced, six followers have the proposer as their only upstream, and it publishes the same 0.14 MB in five slots in a row. They get it after 30.5 s, which is 6.5 s after the last publish. All is simulated.

| | F2 was broken |
|---|---|
| `7a5300d` | 20 seeds of 20 |
| `702784d` | 0 of 20. On the first seed they had it after 6.5 s |
| other bytes in each slot, on either build | 0 of 20 |
| two, three and four followers (one seed) | no; 12.1 s; 30.3 s |
| the same bytes in every second slot (one seed) | no |

**Cause,** from the code and these runs. The cap is now counted by root, so while a root is capped under one slot, nothing of it is sent under another (`shut_twins`). Each publish begins another 6 s.
Each slot has an allowance, but the followers take turns at it, none gets k chunks, and each begins again under the next slot. `702784d` served them under the slot before, beside the cap.

**Open.** No mend has been tried. A follower could keep its chunks from one slot of a root to the next, or a capped proposer could serve one follower at a time.
To let the earlier slot send again would bring back the way round the cap.

**Test.** `scenarios/known-issues/N-conf3-followers-of-a-repeated-block.toml`, which is expected to fail.

## The rest of that search

4,777 scenarios ran, of the seeds 9400000 to 9404849, on `7a5300d`. Twelve broke a check, and none gave a wrong answer or lost what was acknowledged.

- Two are those above.
- Five are X5 and N-trace1: a proposer did not sign in time while over a third of the stake was away, or had clocks far ahead (9401898, 9402616, 9403917, 9404503, 9404833).
- In five a follower had a block later than the lab allows, though followers are promised no deadline. Their causes were not all traced.

| seed | it took, and was allowed, s | at `702784d` | 20 other draws of it that failed, then and now |
|---|---|---|---|
| 9400880 | 14.9, 14.1 | fails too | 4 and 8 |
| 9401175 | 12.4, 12 | holds, by 16 ms | 9 and 9 |
| 9402978 | 3.48, 3.25 | fails too | 9 and 9 |
| 9403369 | 12.6, 12 | holds | 0 and 0 |
| 9404240 | 18.4, 13.7; all three validators lost power | holds | not run |

The shipped scenarios that are cheapest, 124 of them, also ran on the seeds 94001 to 94003, with 340 runs in all. Two drew no live proposer, and did not start. Four broke a check:
`links/slow-links-among-eight` twice (N-audit9), `faults/every-holder-slows-and-a-burst-is-reordered` once (22 s; N-trace4),
and `faults/every-holder-slows-and-outages-spoil-the-bursts` once (2.18 s with 10% lost, where the 2 s are promised for 5%).
