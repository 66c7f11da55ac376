# N-trace5: slow honest askers take the proposer past its cap (open)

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

**Test.** `known_issue_n_trace5_…` in `crates/lab/tests/sim/upload.rs`, which is the first row.

**What failed.** The same case, where the proposer sent 7.7 times the block:

| tried | result |
|---|---|
| No empty Wants to the holders | 7.6 |
| A burst's chunks earn the proposer no credit in a rescue | 6.4 |
| No usual requests to the proposer after a burst, while the others fill a quarter of the estimate | 5.0. Liars could then keep a fetch at that quarter |
| The last two together | 4.9 |

None was kept. A total for all bursts at the proposer was not built. Slow askers have spent the allowance before any burst is served, so only a total of nothing keeps the cap.
And once any total is spent, an asker with a fast link and slow holders misses its 12 s as before: until the test, neither it nor the proposer can tell it from a slow one. The block comes first.

**What is left.** A burst that is paced and never sent again would cost about a sixth as much. That would still pass the cap with enough askers.
