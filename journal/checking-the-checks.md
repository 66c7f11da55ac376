# Checking the checks

A failing test is answered by fixing the system. Where the test itself was wrong, its replacement must
be as strict, and somebody who did not write it must agree. This is that second reading, of every
commit that changed a test, a scenario or the checker after the fact. All figures are simulated.

| commit | change | was the old check wrong? | as strict? |
|---|---|---|---|
| ca2afaa | P4 uses the proposer's counters after a node has come back | yes: custody being restored is another root's traffic | **no**, and now it is; see below |
| 46d85b6 | the fuzzer lets a piece overtake its header | yes: a header can wait behind 32 unacknowledged messages | **no**: a header that never came went unnoticed. Now a piece may go first only behind a window's worth of messages, and its header must follow (70,984 runs) |
| 1f2bf07 | a flood's memory is weighed in a pause | yes: during the flood the heap is 0.78, 1.43 or 2.09 MB, by how many blocks are being served at that instant | yes. It now notices 35 kB of growth, where it took 190 kB or more. Floods of 19 to 1,100 s leave 134-171 kB, with no trend |
| bb54843 | no proposer is drawn whose disk cannot sync | yes: it must refuse to sign, which `tests/storage/guard.rs` checks | yes; full and slow disks still propose |
| d1f6119 | a traffic window is closed before the next publish | yes: a late timer charged one block's bytes to another | yes; no window closes before its 6 s are over |
| ac4f7c1 | the search equivocates only with blocks over 100 bytes | only for the empty block, which has no variants | **no**; now only the empty block is left out |
| c236f35 | the simulator's client retries while its node catches up | yes, as a real client does | yes; the block's clock runs on |
| d2889a2 | the suite demands custody only of live nodes | yes, P5 says so | yes, and a refused connection now counts |
| aa0a810, e544ba0, 1b2ba33 | tests follow new behaviour | it described the old behaviour | yes |

Three more changes were read by another hand, who planted a bug to see whether each test could fail.

| change | was the old check wrong? | as strict? |
|---|---|---|
| the simulator takes its uplink's drops off the proposer's counters | yes: they never reach the shaper's count | yes. They come off other roots' bytes only, so the block's own count can only be too high, and if that exceeds the shaper's by 2% the shaper's is used |
| the test of replays counts only chunks sent unasked | yes: a replayed request is a request | **no**: it passed a swarm that forwarded every repeat (1.52 blocks against a calm run's 1.54). A new test counts pieces sent twice to an honest peer: none, and 13,111 with that bug. Serving without a quota passes both, and is caught by the 300 seeds |
| the test of many roots compares peaks over seven instants | yes: one instant shows which blocks happen to be loaded | yes, narrowly: 64 roots cost 1.00 times what 4 do, and 2.11 times with no limit on roots, against a bound of 2 |

A third reader took the last changes. These were judged by reading, with no bug planted.

| change | was the old check wrong? | as strict? |
|---|---|---|
| 27a09f3: P4 uses the proposer's counters after a disk is mended | yes: that node fetches its custody, which is other roots' traffic | yes. The counters must still add up within 2%, and a node that returns with a failed disk no longer counts |
| 27a09f3: an equivocator's counters may fall short | yes: the lab sends its further roots, and the node cannot count them | for honest nodes, yes. **Not** for the honest blocks of a proposer that has equivocated: its counters may be short by any amount, for the rest of the run. The promises are of honest nodes only. Counting what the lab adds would close the gap |
| f4891b0: replays are counted piece by piece | it adds a test, and the old one stays | yes. It allows a repeat for each packet lost anywhere, and does not assert that it saw any piece |
| on separate machines, a loop keeps the full disk full | yes: the node frees its archive, as [storage.md](../docs/storage.md) says, so the disk was not full | yes: the fault is harsher. The loop is not in the repository |
| M1, delivery on separate machines | new | **less than P2a.** It leaves out a block unless its proposer was live from 6 s before to 4 s after. P2a excuses only a proposer stopped before dispersal. 2c and 2e still demand those blocks within 12 s |
| M2, a live proposer publishes | new | it adds to the promises. A call that hangs until 4 s before its node's next fault is excused |
| M3, custody after power loss | new | stricter than P5a: every owed chunk, with no peer and no retry |
| M4, a full disk | new | it allows 10 s for the fault to show and for receipts to stop, where the suite's 5e allows receipts no time. Its forgery tests the status, and not the two clauses on receipts |

## P4 left out control traffic

Whenever the proposer's own counters were used, which is in every run with liars, only pieces of the
root were counted. Acknowledgements, messages and handshakes were put down to "other roots", so a flood
that made the proposer answer without limit could not have broken P4. They now count against the
block. The worst upload rose from 2.53 to 2.62 times the block in `corrupt`, and from 2.01 to 2.50 in
`strangers`, against a bound of 2.66 for those 1 MB blocks. P4 still holds in every scenario of
`scenarios/faults`, and in `swell search --seeds 0..1500`.

## Where the checker is more lenient than the promises' words

[The guide](../docs/scenarios.md) says how each predicate is read. These readings give some ground.

- **P2a.** A floor is taken from the slowest that a link was in the 4 s after the publish. Links whose
  floor is over 1.67 s get 1.25 times that plus 0.3 s. Scenarios with liars or sudden crashes set the
  2.8 and 2.2 s that the guarantees state. The search sets 12 s, so it tests delivery and not speed.
- **P2d** is owed only until another validator fails. From then on P2c applies.
- **P4** is "not judged" in a shared window whose proposer died before its counters were read.
- **P5** demands nothing of any root of a slot with three or more, where only the third and later may
  be dropped: a history does not show in which order a node saw them.
- **P5c** is waived where the links need more than 5 s, or over 35% of validators cannot acknowledge.
- That n/k is the same at every size is not checked in a history. The codec fixes it at 2.

P1, P2b, P2c, P3 and P6 are as written. A block is excused only for what the harness did.
