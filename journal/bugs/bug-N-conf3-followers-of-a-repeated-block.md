# N-conf3: followers of a proposer that repeats a block wait for many slots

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

**Fix.** A follower kept its chunks, but its upstream began again with the same ones. Now a follower that stops one slot of a capped root and asks for another is first sent what it has not had (`Feed::resume`). Only the order changes.
That alone left one of six waiting: the others ask for each new slot, though they have the block on disk, and spent the allowance before it had turned. So a follower that asks under a shut slot now draws on the allowance of the capped one.

| followers of one proposer; slots of 6 s, and twenty of them | `702784d` | `7a5300d` | now |
|---|---|---|---|
| 6, and 0.14 MB | 6.4 s | 120 s | 13.1 s |
| 6, and 1 MB | 7.0 s, over the cap | 121 s | 13.5 s |
| 20, and 0.14 MB | 6.8 s, over the cap | 121 s | 49 s |
| 12 among four validators, and 0.14 MB | 6.1 s | 120 s | 6.5 s |
| 100, 0.14 MB and thirty slots | 9.2 s, over the cap | 183 s | 183 s |

**Tests.** `scenarios/followers/the-proposer-repeats-a-block.toml` has five followers. It holds on 20 fresh seeds, and `7a5300d` fails all of them.
Also `a_feed_that_goes_on_from_another_…` and `a_follower_that_asks_under_the_earlier_slot_…`.

**What is left.** The case with six is still expected to fail, at 13.1 s against the lab's 12 (`scenarios/known-issues/N-conf3-followers-of-a-repeated-block.toml`). They need 600 chunks, and two slots' allowances carry about 560.
Followers are promised no deadline, and the cap is promised, so it was kept. A hundred followers of 0.14 MB would need 36 slots. A follower that gains nothing for 15 s drops its chunks, so with more still it may wait for as long as the block is repeated.
Six followers of 1 MB in twelve slots of 3 s also waited until the end. It seems that one which stays under a slot that is capped and spent has no turn at the later allowance.

**Cost.** Where the cap was already passed in [N-conf4](bug-N-conf4-overlapping-allowances.md), it is passed by more.

**What failed.** Letting followers always draw on the root's latest allowance brought every wait under 12 s in slots of 2 to 5 s, but broke P4 in 11 of those 16 runs. It was taken out.

**Narrowed again.** A follower downloaded the same bytes anew for every slot, so those that had them took the allowance from those that had not. It now keeps them for the new slot from its memory,
where a block stays for about 5 s (`bytes_that_are_proposed_again_are_kept_…`). That does nothing for slots of 6 s, nor for a first download that is more than the allowances carry, so the scenario still fails.

| the same bytes in every slot; one upstream each (simulated) | before | now |
|---|---|---|
| 100 followers of four validators, the empty block, slots of 0.2 s | some over 12 s, on five seeds of five | on none |
| 24 of four, 0.14 MB, slots of 1 s | on three of five | on one |
| 6 of one, 1 MB, slots of 1 s | the proposer passes its cap (N-conf4) | it does not |
| 100 of one, the empty block, slots of 1 s | 28 to 45 s, for five of those that were late | 25 to 30 s; the last slot passes the cap by a tenth (N-conf4) |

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
| 9404240 | 18.4, 13.7; all three validators lost power | holds | 0 and 0 |

Every follower has its block in the end in all five, and the fix above changes none of those times. None is counted as a bug, since each wait has a fault or a cap behind it:

- 9400880 and 9404240: the block has items, and the upstream stops sending it. By the bytes that it sent, in the second, it stood in for the proposer and had reached the cap. Before that ended, it was cut off or lost power.
- 9401175: six followers wait out the only validator's cap, and then share its uplink of 5 to 10 Mbps with the next block.
- 9402978: two proposers publish one root 0.8 s apart, and one follower takes 3.48 s on all three builds. It was not traced further.
- 9403369: the follower lacks one chunk when its upstream is killed. Two dials then fail, while that upstream sends and receives trains through a policer, and the third takes a second.

The shipped scenarios that are cheapest, 124 of them, also ran on the seeds 94001 to 94003, with 340 runs in all. Two drew no live proposer, and did not start. Four broke a check:
`links/slow-links-among-eight` twice (N-audit9), `faults/every-holder-slows-and-a-burst-is-reordered` once (22 s; N-trace4),
and `faults/every-holder-slows-and-outages-spoil-the-bursts` once (2.18 s with 10% lost, where the 2 s are promised for 5%).
