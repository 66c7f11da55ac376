# N-trace5: slow honest askers take the proposer past its cap (mostly mended)

**How it showed.** In an attack on the fix of [N-trace4](bug-N-trace4-holders-queues-pass-for-the-downlink.md). These are the proposer's pieces and proofs in the block's whole life, as multiples of the block.
Nobody lies, and all other links have 50 Mbps (simulated, one seed unless a range is given). The first 6 s stayed within the cap, and P4 looks at no more.

| slow downlinks | block | before that fix | with it |
|---|---|---|---|
| 19 of 60 at 1.6 Mbps, three seeds | 2 MB | 2.3 to 3.7 | 7.4 to 7.8 |
| 12 of 40 at 4 Mbps | 8 MB | 2.3 | 4.0 |
| 20 of 40 at 2 Mbps | 2 MB | 2.7 | 7.9 |
| 20 of 40 at 1 Mbps | 2 MB | 10.1 | 12.8 |
| 20 of 40 at 2.5 Mbps, which lose their disks and ask again | 2 MB | 3.8 | 8.7 |
| 1 of 10 at 1.7 Mbps, likewise, three seeds | 2 MB | 1.9 to 2.0 | 2.3 |

**Cause.** A holder stops saying that it reaches an asker after 3 s, whichever of them is slow, so the proposer serves every slow asker. That alone could pass the cap.
Now each also asks for bursts. A burst overflows a slow link's queue, and the proposer sends what is lost again until it is told to stop: with the third change below, 19 askers were sent about 4,000 chunks and received 340.
What the asker's usual requests draw from the proposer comes on top.

**Fix.** Four parts, of which three are the asker's. All are only for a link that is believed to need over 4 s for the block.

- It asks the proposer for nothing in the usual way while others fill a link that needs over 4 s for the block (`fetcher/sparing.rs`). Fullness is counted in wire bytes: such a link is full of control and copies, and as little as a fifth is new chunks.
- It asks for no burst while the proposer's small messages wait in the same queue as everybody's (`fetcher/sounding.rs`). That settles it for a drop-tail router.
- Bursts are shorter in a larger roster, are timed as they cross the link, and end when the proposer's next packet shows that they were lost.
- The proposer does not send lost pieces of an overdue block again to a peer that loses most of them.

| slow downlinks | seeds | the proposer sends |
|---|---|---|
| 19 of 60 at 1.6 Mbps | 20 | 1.75 to 2.00 |
| behind FQ-CoDel | 10 | 1.94 to 2.31 |
| behind policers | 10 | 2.01 to 2.20 |
| with queues of 5 to 1,000 ms | 5 | 1.85 to 2.07 |
| 12 of 40 at 4 Mbps, 8 MB | 5 | 1.60 to 1.77 |
| 20 of 40 at 2 Mbps, and at 1 Mbps | 5 each | 2.27 to 2.32 |
| 20 of 40 at 2.5 Mbps, which lose their disks and ask again | 5 | 2.34 to 2.53 |

N-trace4's fetches took 7.7 to 9.8 s over the thin path, and 7.6 to 8.8 s from slow holders, on 20 new seeds each. Its three other cases took 7.8 to 10.2 s on ten.

**Tests.** `slow_validators_do_not_take_the_proposer_past_its_cap` and the two after it in `crates/lab/tests/sim/upload.rs`, and `the_proposer_is_spared_only_while_…`.

**Cost.** A slow asker sends the proposer about one Query a second, and five while it waits for a burst. Liars that fill 80% of such a link, and send new chunks at an eighth of its rate, keep the proposer from being asked, even if it is the only honest holder.
With what they leave, the block would have taken 20 s anyway. A proposer whose own path has a lasting queue as long as the others' is not tested; with bulk TCP on its uplink the thin path took 8.2 to 9.0 s, as before (8 seeds).

**What failed.** The first row, where the proposer sent 7.7 times the block:

| tried | result |
|---|---|
| No empty Wants to the holders | 7.6 |
| A burst's chunks earn the proposer no credit in a rescue | 6.4 |
| No usual requests to the proposer after a burst, while the others fill a quarter of the estimate | 5.0. Liars could then keep a fetch at that quarter |
| The last two together | 4.9 |
| Sparing, and short bursts that the asker stops at their first chunk | 3.0. The first chunk came after dozens were lost. The Stop also cut good bursts short: 11.8 s over the thin path |
| All of the fix but telling a lost burst from a refused one | 3.2 to 3.4 behind policers |

**What is left.** A link that is made while the downlink is full has never been without the queue, so its packets seem to pass it, and bursts follow. So they do behind FQ-CoDel and policers, at about 20 chunks for each asker.
If the allowance is spent, enough such askers pass the cap. Only a total of nothing for all bursts would keep it then, and an asker with a fast link and slow holders would miss its 12 s:
until the test, neither it nor the proposer can tell it from a slow one. The block comes first. Test: `known_issue_n_trace5_…`, which is the last row.

**Spurts.** One check of 0.6 s spared the proposer for 3 s, whatever followed. So a liar that filled the link for one second in three kept it unasked: 3.2 MB on 4 Mbps took 13.8 s, and 8.6 s before the fix.
What the others fall short by while it is spared is now added up, and beyond a second's worth it is asked until they have made that up. That takes 8.0 to 8.5 s on three seeds, and the three tests above send what they did.
Test: `attacks/spurts-on-a-slow-downlink`.

**Spoiled bursts.** One lost burst, or two that loss had spoiled, were all that a link had that was taken for slow, and the proposer was then spared for good. Among 40 with slow holders, 30 ms of jitter and 10% loss in outages of 100 ms,
4 MB took 21 s or had not come after 24 s on four seeds of nine. Before the fix it took 8.5 to 12.0 s. A node whose downlink has been put at over three times the estimate now has the bursts that it had before, and stops sparing when they are used up.
Test: `faults/every-holder-slows-and-outages-spoil-the-bursts`. The price is that a slow link which the roster overrates, or which has fallen, draws more from the proposer, unless its queue shows that it is full.
With the first row's links listed at 50 Mbps (one seed), it sends 2.05 times the block behind drop-tail queues, as without this change. Behind FQ-CoDel it sends 4.1, and behind policers 3.6: 2.4 and 2.2 without it, and 5.9 and 6.9 before the whole fix.
The block comes first. Test: `known_issue_n_trace5_validators_whose_downlinks_have_fallen_…`.

**A reordered burst** seemed lost as soon as one of its last packets had come, and was called off as it arrived. It must now seem so for 40 ms. Test: `faults/every-holder-slows-and-a-burst-is-reordered`, which took 24 s and takes 10.

**What the fix has opened.** A node that has never known a faster downlink still has only one or two bursts. With no rates in the roster, the case above took 21 s on one seed of six, and at most 12.0 s before the fix
(`known-issues/N-trace4-outages-spoil-the-only-bursts`). Counting a lost burst once did not help it, and took the last row of the table from 2.54 to 2.69. The fix stays: the old bug needed only slow links, and this one needs an empty disk, no rate, slow holders and heavy loss together.

**The last three mends, attacked** (simulated).

- Spurts: in 23 variants of that scenario, with other periods, drips, copies, stops, new links and no proofs, the block came in 7.0 to 9.6 s.
- The cap: 19 more of the first row's 60 withheld, spurted or sent decoys to the slow ones. The proposer sent 1.96 to 2.08 times the block (two seeds each).
- Spoiled bursts: with rates in the roster and nobody lying, seeds 101 to 116 took 7.1 to 12.4 s, and one was late; `702784d` had no block after 24 s on that one (`known-issues/N-trace4-outages-spoil-all-the-bursts`).
  With no rates, seeds 101 and 102 took 19.4 and 9.7 s.
- With a third lying in five ways, in both of those and on two seeds, 18 runs of 20 were in time. The two others had decoys that feign loss and a queue: 14.3 s with rates, and no block after 24 s without.
  Two seeds do not tell that from chance. No mend was tried, since more bursts are what passes the cap.
