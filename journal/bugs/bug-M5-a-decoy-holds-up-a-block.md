# M5: a decoy holds up a certified block

**How it showed.** A proposer dripped 35 kB/s of a long transfer that stood before the block. A client waited 18 s, or over 60 s, while two linked nodes held it. Dripping the block itself took 14.5 s.

**Cause.** A live block that is held up seeks no other source, and nothing ended that. The share left to old blocks, the queue's feedback and the estimate could each do the same to an old one.

**Fix.** One backstop above them all (`transfers/backstop.rs`). When a client has waited 3 s, the block leaves slow lanes, and has a window and grants that none of those rules can lower.
If it is still starved, it is [asked for side by side](bug-M6-liars-take-turns-at-a-claim.md), and [beyond the links](bug-M2-a-root-at-one-node-is-not-found.md). The decoy now costs 3.1 s on real processes.

**Tests.** `swarm/tests/overdue.rs`.

**Cost.** Such blocks may take a quarter of the downlink from live ones, if the pauses between those do not bring them that much.

**A bug of that fix.** They took it at every instant, which broke the 2 s at a node that was catching up on a link with little to spare. Now the quarter is owed over time. Bytes that clients' old blocks bring beyond it
are an advance of up to 2 s, and while that lasts they give way to a young live block that needs the link. A fetch that liars starve earns no advance. An old decoy can earn one for it, so each block's checks
are put off by 2.6 s at most in every four. `faults/live-blocks-beside-overdue-ones`, simulated on seeds 101 to 120:

| | Seeds that break the promise | Late pairs, of about 2,700 | Worst live block | Catching up |
|---|---|---|---|---|
| `702784d` | 0 | 2 | 2.02 s | 20.1 s |
| a quarter at every instant | 19 | 64 | 3.31 s | 20.6 s |
| now | 0 | 1 | 2.04 s | 20.7 s |

Tests: that scenario, `live_decoys_that_follow_each_other_…` and `a_fetch_that_is_asked_to_give_way_…`. The cost is that a wanted block can be 2.6 s later in each 5 s, if other wanted blocks come meanwhile.

Tried, and failed: to lower only the rate, even to 64 kB/s, left 10 or 11 seeds of 12 broken. The requests stayed open, and the holders' standing grants carried them.
To let a block give way only once left 4 of 24 broken, since the blocks of a backlog come side by side and meet several live ones. So did 3 of 24 if starved blocks did not give way either: side by side, honest ones often count as starved.

**Short pauses are still open.** With slots of 3 s on those links, live blocks broke the promise on 17 seeds of 20 (121 late pairs), on 17 at `702784d` (101), and on all with a quarter at every instant (245).
An old block of the backlog passed its deadline on 4, 3 and 3 of them. With slots of 2 s all three builds broke both promises on each of four seeds, and the worst live block took 3.6 s, against 2.8 at `702784d`:
there is next to no pause, so the quarter is taken from live blocks. Test: `known-issues/M5-catching-up-with-short-pauses`.

That scenario is now somewhat worse than at `1192605`, and its own seed, 10, now breaks P2a too. One simulated run of each, with 276 pairs:

| seed | 0 | 1 | 2 | 3 | 4 | 5 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| worst live block at `1192605`, s | 2.24 | 2.23 | 2.47 | 2.23 | 2.32 | 2.63 | 2.19 |
| now | 2.32 | 2.33 | 2.52 | 2.49 | 2.08 | 2.31 | 2.18 |
| late pairs at `1192605` | 6 | 2 | 12 | 7 | 4 | 10 | 2 |
| now | 6 | 7 | 15 | 9 | 5 | 10 | 4 |

The worst live block is about the same: later on four seeds, and earlier on three. But 56 pairs were late against 43, and no seed had fewer. P2a broke on all seven seeds against five,
and P2c on three (2, 4 and 10) against one (10). Catching up took longer on six, by up to 2.2 s. The cause has not been looked for.

Measured again with slots of 2 s and 26 blocks, it is worse than that. On seeds 101 to 104 and 107 the worst live block took 7.2, 12.9, 12.5, 7.5 and 3.1 s, against 2.5, 3.0, 2.7, 2.9 and 2.7 at `702784d`.
Of 272 pairs 87 to 114 were late, against 55 to 90. On seeds 101 and 102 the worst was at a node that was catching up, which on 102 had four later blocks first. Test: `known-issues/M5-live-blocks-with-no-pauses`.

The cause was the backstop's share. A live block over 2 s old kept its reservation only while it took half of the downlink, and overdue old blocks took up to 60% of that in bursts. So it lost its place, and the next
block passed it when it had about 85% of its chunks. It then became an old block, one of eight that shared what was left. Now it keeps its place while any old block is overdue, if at its present rate it will be in before it is 4 s old.
Test: `beside_an_overdue_old_block_a_late_one_…`.

| seeds 101 to 112 (simulated) | seeds with a live block over 4 s | the worst | late pairs |
|---|--:|--:|--:|
| before | 9 | 12.9 s | 73 to 114 |
| unless it stalls | 1 | 9.5 s | 75 to 114 |
| if it will be in | 2 | 9.2 s | not counted |

The cost is that the next block waits for the late one.

**The fix caused a bug.** At first a block kept its place unless it stalled. A liar's block that trickled and never ended then held up the next honest one at a node that was catching up. In two such attacks on four seeds each, that took
2.6 to 3.8 s at worst, against 1.9 to 2.2 before the fix, and 2.0 to 2.3 now. Test: `attacks/a-trickling-block-beside-overdue-ones`. To keep the place only for a block's last quarter left that 3.8 s, and 13.5 in seed 104.
A liar that times its block to end just before 4 s can still hold the place. See [N-fetch21](bug-N-fetch21-a-timed-block-beside-overdue-ones.md).

What is left is that live blocks and the quarter do not both fit. Under the first rule, in seed 112 a block was still passed when it lacked about 30 chunks, and holders sent those as an old block's, behind the live ones.

These did less, on seeds 101 to 104. To ask a quarter of the downlink in place of a half left 9.7 s. To put a block that had been live first among the old ones left 8.5 s, and to have them all give way to it 9.1 s.
To halve the backstop's share while it is in advance changed nothing, and nor did bounding the giving way by the live blocks' pauses.

**Three more were tried, and left out** (seeds 101 to 106, simulated). Each cell has the late pairs of all six, and the worst live block.

| | slots of 3 s | slots of 2 s |
|---|---|---|
| as shipped | 41, 2.6 s | 610, 4.6 s |
| a window of 200 ms for what is asked by name | 33, 2.5 s | 584, 7.7 s |
| an eighth of the downlink in place of a quarter | 38, 2.6 s | 521, 3.7 s |
| always giving way to a young live block | 53, 2.6 s | 499, 5.1 s |

Only one run of the 36 kept the 2 s. The last two gain little for giving up what protects a wanted block from decoys. So the backstop is a small part of it, and the rest is not traced.

**Not deleted.** The rules below it stay, since they decide the first 3 s, and all that no client waits for: a fetch for custody has no backstop, so each still guards that against liars.
Four were taken out in turn, and 301 of the protocol's tests of fetching were run:

| rule | without it |
|---|---|
| a trickle does not hold up a live block | `a_tiny_block_of_a_neighbouring_slot_…` fails. It is about the first 2 s |
| a fetch for custody waits for one that a client wants | `an_old_block_for_custody_waits_…` fails |
| a root whose fetches keep failing is sought further | `a_root_is_looked_for_further_…` fails |
| a live twin is relied on for only 2 s (`is_relied_on`) | all pass, and a twin that nobody sends costs the same, up to 1.9 s |

The last may be needless. It stays, since no trial kept a fetch waiting for over 2 s, and the scenarios were not run without it.

**A second reader** had the client ask for the decoy too, as a chain does for every proposal. The decoy was then overdue first, and took the backstop's whole window for as long as it lasted:
a block of 64 chunks did not come in 7 s on 4 Mbps (scripted). A live decoy needed about 70% of the link for that, and an old one half, or an eighth beside a live one.
Now live blocks, and up to four old ones that have been overdue for 3 s, share a second window in equal parts. Up to seven decoys then kept no block away.
So up to twice as much may be on its way, at the same granted rate, and a backlog of blocks that each take over 3 s is fetched up to five at a time.
Tests: `a_decoy_that_is_overdue_too_…` and `an_old_decoy_beside_a_live_one_…`.

**Weak points.** The limit of four has not been broken, but a fifth lasting decoy takes its window as before. With up to 12 old decoys, at several rates and with or without a live one, the block still came within 12 s (scripted; `more_old_decoys_than_may_step_aside_…`). It is for roots that a client asks for. A holder still sends its live blocks first, and keeps to the asker's reservation, which lasts 4 s at most for each block.

**What giving way opened.** With live decoys that leave no pause, an old decoy that the client wants, and liars that claim the block and take new links, a scripted node had the block after up to 13.6 s, where it took 7.6 s at most.
Eight of 120 such cases passed 12 s, and none of those with a pause of 0.2 s did. Two mends were tried, and the test still failed with each: not giving way while starved, and not once the rescue has begun.
Giving way stayed, since without it an honest node that catches up had live blocks late on 19 seeds of 20, with nobody lying.

**Its fix.** Bytes can be a decoy's, but a pause cannot: while live blocks leave the link alone, every overdue block may start and has its checks. So giving way now also spends what their pauses have earned:
four times their length, as the whole link is to the quarter. That is saved up to 2 s, for all old blocks together. With no pauses it happens once. That also bounds how long it keeps a fetch from starting, which the two failed mends did not touch.
The case above and 90 like it, with pauses of up to 2.2 s, keep the 12 s (scripted). Tests: `an_old_decoy_does_not_earn_…` and `nor_does_it_at_other_rates_…`.

The cost is that live blocks whose pauses are under a quarter of their time are given way to only in part. `faults/live-blocks-beside-overdue-ones` broke its promise on none of 20 seeds from 101 on,
and its worst live block took 2.06 s (with the fix of N-trace5, simulated).

**Attacked, and it held.** Live decoys came every 1 to 2.5 s, and sent nothing, a trickle, or bursts with pauses of a fifth to four fifths of their time. Beside the old decoy and the seven liars,
the block came within 10.2 s in all of 120 cases (scripted).
