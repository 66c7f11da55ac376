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

## After the core was rebuilt

A fourth reader took every change since a64efa2. "Now" marks what was tightened. With all of it,
`swell search` breaks no promise in seeds 0..300, 500000..500100 and 2000000..2000500.

| change | was the old check wrong? | as strict? |
|---|---|---|
| ffadebf: the testnet records 429 and 503 as "missing" | yes: a refusal at a documented limit counted as a call that hung | **no**, and now it is; see [below](#a-node-that-says-it-is-overloaded) |
| 602d68a: a node whose clock is over 6 s out is not live | for P2a, yes: the 2 s assume a right clock | **no**: it also stopped counting as a holder and as an asker under P2c, P2d, P3c and P3d. Now it counts whenever its own clock puts the block within retention. A node whose chain lags is still excused; that fault is new |
| 602d68a: late epochs, superseded blocks, clients that give up | they are new faults | yes: a history without them is judged as before. P5 became stricter |
| fcd07a7: P3e allows "missing" from a clock past retention | yes: the node has rightly let go of the block | yes: only "missing", and only during the leap |
| fcd07a7: P4 uses the counters once a client has given up or published again | yes: other roots may then be on the wire | **no**: it held for the rest of the run. Now it lapses after 12 s, like the other causes |
| fcd07a7: the probe counts a block that is published twice once | yes: it counted each packet twice | yes |
| f2b7ac4: P2d is not owed if liars hold over a third of the stake | yes: no certificate promises that | yes; P2c still demands what honest nodes acknowledged |
| P2e, a certificate within 5 s | new | it can fail, and a late block earns it no time. It excuses a slow disk that P5c does not, and judges nothing that is due after 12 s |
| ffeaa11: `run_on_lanes_only` replaces `Evicting` | there is no archive to evict from | yes, and harsher: the node believes in chunks that it lacks. The hundred seeds on lanes did not assert that P2c was tested, and now 90 must |
| ffeaa11: the root with a rival | the same | now: the last holder also loses power, so memory cannot stand in for its disk |
| ffeaa11: an empty disk restores "at least 16 chunks" | the same | **no**: any chunks would do, from peers that all had the whole block. Now it must be exactly its lane, also when peers have only lanes |
| ffeaa11: the archive's tests are deleted | so is the archive | yes. Whole blocks are now in the power-cut test, and are written as the chunks of the damage tests are |
| ffeaa11: two tests of real nodes lose `archive_bytes(0)` | the setting is gone | **less**: one disk now suffices, so they no longer piece a block together. The simulator does, and so does `survivors` on real nodes |
| ffeaa11: the suite's `survivors`, `chaos`, `last_copy` and 2d | they dropped the archive | yes. `survivors` overwrites other lanes, and asserts that one disk was not enough. 2e now lets all signers but one fail |
| 05bb6dd: the transport's count is within 0.1%, and 2% for short packets | yes: there are no rebates | the first **no**: it allowed a count that is too low, and P4 rests on it. Now both may err only upwards |
| 3cf419a: a shorter message is expected for another chain | versions have a message of their own | yes |
| 69106b4: the liars are rebuilt from tactics | | yes, by reading: each old behaviour makes the same edits and adds the same traffic |
| the hostile tests, on the new messages | | **no**; see below |

Five hostile tests passed on any answer, "invalid" included, and now compare the bytes. The test of a
root that is signed again had stopped checking which chunks are offered, and does so again. It also began
to fail when the overlay changed, since it asked during a process's first 6 s, when answers are rationed
and came 145 ms later. It now starts after those 6 s, and still allows the answer no time. The test of 300
false receipts would have passed with a threshold of a quarter, because a proposer holds out for more during its
first 3 s. It now waits those out, and shows that the 334th of 1,000 receipts ends the seeding and the 333rd does not.

### A node that says it is overloaded

With 429 and 503 recorded as "missing", a node that always refused still broke P2a and P2c, which ask for
the block. But it kept P2b, and P3e would have blamed an honest refusal after "invalid". A refusal now has
its own record. It keeps P2b only if it is in time and the harness gave cause: the node was stopped or its
disk was faulty during the call, or its client wanted more than 256 roots at once. A host that is merely
starved of CPU breaks P2b, as its late answer did before. On real processes, `odd-clients` with 300 absent
roots drew 44 refusals, all with cause.

The conformance suite's 2b follows the same rule. No trial nears a limit on clients, so a 429 always breaks
it, and a 503 does unless the suite damaged that node's disk in the last 30 s. Its clients ask again after
either, and the 12 s of 2c run on.

## The changes since then

[An auditor](audit-of-the-new-core.md) who wrote none of the code read these.

| change | was the old check wrong? | as strict? |
|---|---|---|
| 243b202: the test of a lost disk and a slot told late waits for three dropped headers, and not for `ready` | yes: a node that is behind is no longer ready | **no**: the node might still be asking its peers, and so need to remember nothing. Now it must first sign for slot 0. It fails if own headers of future slots are not remembered |
| 7ffecd7: the review above | | yes, but for the query that it moved out of the first 6 s. Now a second test asks within them, and allows 0.5 s |
| 2740d37: floors respect an operator's ceiling | ceilings are new | yes: nothing changes without one. Two tests of real nodes keep their rates, as ceilings |
| 827d1ed: the awkward networks use the lab's links | no | yes, by reading: the cases, rates, blocks and deadline are the same |
| 5fd8e92: floors follow a rate from moment to moment, and count bottlenecks | yes: a brief dip eased the whole 4 s | stricter, and `max_late_s` adds a bound. Bottlenecks ease only the scenarios that have them |
| 3a1ab40: the search draws real links from seed 4,000,000 | | yes: it only adds, and no test used those seeds |
| ff2da37: three tests of the lanes' balance go | yes: the deal no longer reads rates | lanes must now be equal to within one member, whatever is declared. No least size was asserted, and now it is four |
| 409fc7d: the path's fuzzer expects only the first answer to count | yes | stricter: it checks both that an answer counts and that it does not |
| 357ea6b: P5c counts among the members of the block's epoch | yes: outsiders could both excuse a block and hide an excuse | yes |
| 357ea6b: the simulated transport sends no ACK that the cap cannot pay for | yes: the real one drops those too | yes |
| 357ea6b: a lone entry gets 32 chunks, and not 64 | the rule changed | yes: the number is still exact |
| 526ad07: P4 counts a message about the proposer's own block once | yes: it could charge more than the link carried | yes for a node that books such messages as upkeep, and it removes the clamp of 357ea6b. One that booked them to another block could hide as much as its upkeep, in a shared window only. This is left open |

243b202 also changed what half of the search's seeds draw (those from 500 to 999 of each thousand). No test's
seeds are among them, but a failure that was found with such a seed must be kept as a scenario file.

## Items, rounds and followers

Another reader, who wrote none of the code, took the changes since 9e27627, and compared the names, bounds and waits of all tests before and after.
No scenario that existed then was changed. Verdicts with figures were run; the rest were read, with no bug planted.

| change | was the old check wrong? | as strict? |
|---|---|---|
| 5744a95, 020de4a: P4 for blocks of items | they are new | the limit is the same, and the window and the unused items are as [promised](../docs/guarantees.md#4-a-bounded-proposer). But the proposer's own count, which such blocks nearly always need, **left out probe trains**. Now it has them, which changed no verdict that we saw. P4 holds for 200 kB blocks while a quarter of the peers ask for trains. The suite's 4c still takes off the trains before the last items; in the record that we read there were none |
| the same: P2a gives an empty cache 0.3 s | new | yes: only that validator, and only if the block has public items |
| P2c and P3d count no follower as a holder | followers are new | yes: nothing changes without them |
| 587bab3: F2 forgets the verdict of a process that has ended | yes: nobody held the block | yes: it is P2c's rule, and a test breaks it. The system [still breaks it](followers.md#what-is-left) in 3 of 225 drawn scenarios |
| `one-good-upstream` went from 5 to 6 s | no | **no**. Now it is 5 s again: the p99 is 4.13 s, and the worst 5.44 |
| 1e316b9: padding is under 1% in any *two* minutes | no: the target is one minute, and the system took 1.1% | **no**. Now it is one minute, and passes. That is one seed, with little to spare |
| 1e316b9: two tests of the link's model wait longer | they described more frequent probes | 270 s of trains on a full link is stricter. Four minutes to find a link that has grown, where it was two, is **weaker**: an idle node is slower to notice, which is the price of the 1% |
| c57d411: 2g excuses one skipped turn after rot in the guard | yes: it excused every later refusal | stricter |
| e250be8: 4d, less than the block travels | new | it judges the mean of the receivers, and allows twice what a block that compresses to a half needs. When it [broke](audit-of-items-rounds-and-followers.md), its limit stayed |
| 31ee544: the suite reads the retention from the roster | yes: the default changed | yes: the same at 100 slots, and custody is owed for longer otherwise |
| 6c95d68: 7b wants a witness of the header, if several slots have the root | yes: holding the bytes shows nothing of that slot | yes for all other roots |
| the test of a deep queue bounds the p99, and not the worst | the worst passed by 42 ms on one seed | it tells the rule from its absence, which the worst did not. It hides that on other seeds the worst pair takes up to 2.18 s |
| 0a0853a, b1d446a, ddf7475, 45f8930, 3068a73, a08a4c3, 048bea0, aa71943, 560d768: tests follow new behaviour | they described the old | yes. Most unit tests of the estimator and the seeder went with their code, and we did not match them one by one |
| 9401153, 5538a18: long tests are ignored by `cargo test` | no | yes: `.ci/run` runs them |

**One test passed by its seed.** `small_blocks_wait_for_a_large_one` allows a 2 MB block to lose 0.25 s to blocks of 100 kB every 250 ms, on links of 10 to 40 Mbps.
Over seeds 0 to 11 it loses 0.10 to 0.54 s, and 0.32 s on average. Seven seeds miss the limit, and four break P2a, with 8 to 14 of 624 pairs late. The test has seed 0,
which loses 0.21 s. When a further random draw in the prober turned it red, the draw was taken out. That chose a seed by other means, and mended nothing.
An honest test runs all twelve with the same limit and P2a. It failed, and we did not fit a limit to the result. It has since replaced the old one, and passes
now that [a receiver can reserve its downlink](one-scheduler.md#the-receiver-reserves-its-downlink).

**Two long tests failed during this reading,** and neither was changed. At 2a8417e, the regression `overhead-before-items-that-never-left-5000944` breaks P4 with or without
the trains: 400,229 bytes against 397,684, for a block of 59 kB whose items were handed over for 11 s. It passes since dac51aa, which mended the system. The bound
now has [a stated exception](../docs/guarantees.md#why-the-bound-holds) for items that never leave; the checker has none.
Search seed 6000015 broke P2c at a06a2e4 and holds at 2a8417e. We do not know that its cause was mended.

## Reservations, earned grants and direct writes

A further reader, who wrote none of the code, took the changes since 526b652, and listed every test that was deleted or renamed.
Verdicts with figures were run, and the rest were read.

| change | was the old check wrong? | as strict? |
|---|---|---|
| 86f5466: all of the seeder's unit tests ran with `copy_gain = 0`, which is not what ships | their rig sends with no pace, so it overstates an entry's backlog | **no**. Now those that go through its usual rig have the shipped tuning. Four tests of liars cannot; see below |
| 72852d8: `late-block-overlap` gives the block behind 2.5 s, and the others 1.9 s, where all had 2.0 | yes: a slow link needs 2.56 s for the two, and they are 0.5 s apart | **less** for those two blocks, as it must be, and stricter for three. The guarantees state the exception |
| fdb22e2: small blocks beside a large one, on twelve seeds | yes: it passed by its seed | stricter, with the same limit. Only `.ci/run` runs it |
| 7438d78: P4 uses the counters for 12 s after a node has caught up | yes: custody now comes after a client's backlog | yes for the block's own bytes. The counters must still add up to the link's within 2% |
| 6b7d2ba: a proposer that floods blobs may count short | yes: the lab sends them from outside the node | as for equivocators: that liar's honest blocks rest on its own count. No honest proposer is excused |
| b5a446c: counters and link are compared between turns, less what the uplink dropped | yes: they were read at different instants | yes: the same 2%, and P4's limit is unchanged |
| a86cefd, dc39855: an allowance ends, and is not renewed | the rule changed | yes within the promised 6 s. After them nothing bounds a proposer more than any holder, and the guarantees say so. The test that paced a restarted proposer's block went with that rule |
| b554e77: overhead before items | no | stricter: it keeps the least for seeds, and asserts the cap in 16 cases |
| 80a69cf: a lone holder's total is held to a proposer's cap | the by-name count was too narrow | stricter |
| 4174943: `cold-start` has 250 validators, scaled | no | yes: the same limits, and the old file is `links/cold-start-full-size` |
| cb5f0ce: the soak has followers and items | no | the same limits, and more columns. Half of its blocks now travel as recipes, so fewer load the links |
| 5812814: the load on separate machines publishes whatever became of `ahead` | yes: the client was late, and not the node | yes: M2 is unchanged |
| 761f0f3, 78471de, 53d3992, b9ee7a5, fb9fc68, 566fcd3: unit tests went or changed with their rules | they described the old | yes for the rules that remain. Two sets of lane tests switch off `least_pace`, which has its own. No simulated fault test changed |
| a09fe76: the delay line is judged after the warm-up, beyond a packet's turn in the queue | it is new | it only warns, and plain lateness is reported too |

**The seeder's tests of liars.** With the shipped `copy_gain`, no entry can be made to take most of a lane, which four of them need. We ran them so anyway, with their own burst length.
Two bounds hold: the cheap entry gets 371 seeds where 484 are allowed, and one that loses them all wastes 567 where 585 are. The latter gets 161 early seeds, and not under 40, but 21 once the rig is paced.
A withholder gets one more chunk, and none once the rig is paced. **The fourth shows a real change.** An entry that has withheld 28 seeds for 0.7 s is still
counted on for a proof, so its lane-mates must ask the proposer, which costs them a wait and a round trip. No promise rests on that, and it is left open.

Four changes to the system were read for wrong answers, lost data and broken bounds. None was found.

- **A draft hashes less (9293e83).** The parity that is not hashed again is the first so many chunks that *every* strip took as known, and known cells are never written.
  So its bytes are those that passed their proofs. Each strip is still completed from exactly k cells, and the root is still compared.
- **Custody bypasses the page cache (99d1ded).** The `fdatasync` that follows is of the same file, and covers its length and the device's cache. A file system that refuses the flag, or
  a write that is refused as unaligned, falls back to the page cache at the same offset. Any other error ends the segment, as before. The lab's power cuts use a disk of their own, and so
  **do not pass through this code**. The suite's full disk refused a save's first byte; `torn_saves` now stops real saves part way. Each open segment takes two descriptors.
- **Three answers lift a restart's limit (4174943).** A colluding third can give them, since the quickest count. It could before too, by saying that it knew of blocks. What is new is three honest
  peers with empty disks. Either way the proposer must have lost its own disk as well, and only overhead is freed, until a header turns up. Signing waits as before.
- **Reserve (761f0f3).** It takes one entry for each link, which goes with the link. It holds back only what its sender would get, and never a seed, and a feed that waits goes to sleep and holds up no other.
  So a liar gains nothing that a grant of zero would not give it. It is fuzzed, but the lab's liars send it only for wrong slots.

## P4 left out control traffic

Whenever the proposer's own counters were used, which is in every run with liars, only pieces of the
root were counted. Acknowledgements, messages and handshakes were put down to "other roots", so a flood
that made the proposer answer without limit could not have broken P4. They now count against the
block. The worst upload rose from 2.53 to 2.62 times the block in `corrupt`, and from 2.01 to 2.50 in
`strangers`, against a bound of 2.66 for those 1 MB blocks. P4 still holds in every scenario of
`scenarios/faults`, and in `swell search --seeds 0..1500`.

## Real-time, unit and conformance tests since 702784d

A reader who wrote none of the fixes went through every line that was taken out of these tests, of the invariants and of the fuzzer. Changes that only follow a new signature are left out.
"Now" marks what that reader then changed, which [a second reader](#a-second-reading-of-those) has checked. An old assertion that the system breaks on purpose is kept as an expected failure, and is among the README's known issues.

| test | why it differed | as strict? |
|---|---|---|
| four tests of items ([X1](bugs/bug-X1-tests-that-race-a-recipe.md)) | they lost a race on a busy machine | **no**: they ran up to 6 or 12 times. Now each runs once with its old assertions, in slow motion, and a simulated one has the race. They no longer bound the real time of a draft |
| `a_publish_waits_four_seconds_…` | new | **no**: it took the best of three. Now it runs once on a paused clock, and allows 4.1 s in place of 6 |
| `a_slot_gets_one_block_even_if_the_disk_is_lost_…` | a node that is behind no longer signs slot 0 (W2) | yes: it must now refuse that too, and its peers are stopped, so the later refusals rest on its memory |
| `custody_and_the_epoch_outlast_clocks_…` | custody is no longer hidden by a leap (L11) | stricter: every chunk must be served meanwhile |
| `an_expired_block_is_called_so_…`, `sets_survive_a_restart_…` | they go in steps, and the second sets `retained_slots`, since files outlast a jump and by default ten minutes | the same assertions in an easier case. **Less** for deleting at once, which is the known issue L8 |
| the store's `a_read_that_fails_…` | an unread chunk of the last batch may be torn, so it is not listed (L7) | yes: the list is still exact, and the store must say that it may have more. The test of descriptors has 72 segments for 40, as 64 stay open |
| `a_second_root_is_equivocation_…` | evidence is sent by another part, and rationed (C9) | **no**: it looked only at a signal. Now every link must again hear exactly once. For a second pair within 3 s that is an expected failure |
| the certifier's `overdue_receipts_…` | it asks 32 again, since a peer may have dropped the request (W8) | **no**: anybody could be asked. Now each message is accounted for, and the old assertion holds of all but those 32 |
| its `a_proposer_is_not_needed_…` | a proposer that can have no certificate stays until its block has spread (M4) | **no**: it had stopped telling a stake of 5 from 6. Now it does again, once the block has spread |
| `a_slot_is_deleted_on_the_chains_word_…` | deleted with `first_kept` (L11) | **no**. Now it is back for a chain that sets `retained_slots`, and for the clock. By default it is an expected failure. That later headers are a witness was the bug |
| the invariants of claims, dials and peers' slots | the tables grew ([N-bounds9](bugs/bug-N-bounds9-three-tables-have-grown.md)) | **no**, and the third had no bound. Now each has an exact new one, and the old is an expected failure |
| the invariant that each record has an alias | aliases are given back when they run short (C2) | **no**. Now it holds as before until they do |
| Sync's tests of being behind | it takes a third of the stake, and not three quarters of eight peers (W3) | yes: both thresholds are exact |
| `a_root_that_is_not_coming_…` | it has 8 links for 29, since more are first swept with no wait (M2) | for the waits, to a pass of 250 ms in place of a nanosecond. New tests have the sweep |
| the holders' `false_claims_…` | its claims lack chunk 0, since a whole holder is now always kept (M1) | yes, with a new test of whole holders |
| the fetcher's, grants', contacts', memory's, serving's and publishing's tests | they described rules that changed (T5, N-thin1, T6, W9, C7, W8) | yes: each still compares exact values |
| the seeder's tests with a cheap entry | they switched off the lot and the even spread | **no**, and needlessly. Now they have their old tuning |
| its `an_entry_whose_seeds_its_lane_lacks_…` | the same. With them on, a withholder gets 7 more seeds where it got none, but had 16 where it had 28 | **no**. Now a second test has the old tuning, and allows it no more in all. "None after the report" holds only by cost alone |
| its `if_every_chunk_has_gone_…` | it has half the block, since at the old size the seeder now still has work at that point | the same assertions, of a smaller block |
| the scripted chains of `chains.rs` and `epochs.rs` | they set `retained_slots` (L8) | the same assertions; `leases.rs` has the default |
| the fuzzer: what a follower may be told | it is told the slot (W5) | **no**: any Synced passed. Now it must name a slot that the node has had on that link. That is still one kind of message more |
| the fuzzer: pieces that overtake their header | they are looked at again only when an alias is new | yes: nothing else can change their verdict |
| the fuzzer: the least memory | it began at 2 bytes | **no**. Now it is 1 again, for all but the new check of progress |
| the monitoring check | a full disk raises `SwellNotReady` too (W9) | yes: the set is still exact. The old promise is an expected failure |
| conformance 2b and 2i | they were timed from when the request left the client | **no**: that left out the connect. Now they are timed as before. In three runs of `overload` on a busy host the worst answer used 0.41 of the 0.5 s, nearly all before its request left. CI judges no times |
| conformance 2b, and a newcomer's get in `survivors` | `catching_up` passes where the record shows a cause (W5) | **less**: that is the known issue W5, which has expected failures |
| conformance 10b | a get that came *later* counted as having had the block | the old check was wrong; yes for every node that had it |
| the trials `survivors`, `old_blocks` and `overload` | two set the retention, and one waits until the node is ready ([N-audit0](bugs/bug-N-audit0-two-conformance-trials-were-out-of-date.md)) | the same checks in an easier case; the harder ones are L8 and W5 |

### A second reading of those

The table's claims hold, but it missed tests that had been eased by *adding* a line, and one by a changed tuning.

| test | how it differed | now |
|---|---|---|
| the seeder's `every_piece_goes_once_…` | its largest block was confirmed as it went | unconfirmed, all of its assertions hold but the last, that the next tick does nothing. That is an expected failure (T8) |
| its `a_near_entry_…` and `an_entry_that_has_proved_itself_…` | they switched off the lot | with the old tuning they are expected failures (T8) |
| its `where_lanes_are_few_or_copying_is_quick_…` | monitors were given longer | the same |
| its `an_entry_whose_seeds_its_lane_lacks_…` | see above | "none after the report" is an expected failure (T8) |
| the holders' `when_claims_are_too_many_…` | its lookup is denied room for more claims | left: the old case is N-bounds9 |
| `a_record_lasts_as_long_as_its_block_…` | time passes, as well as slots | left: the old case is L8 and L11 |

Bugs were planted to compare the three tests of items in the handle, at full speed, with what replaces them. Each was run once.

| planted | at full speed | in slow motion | simulated |
|---|---|---|---|
| no draft is made | caught | caught | caught |
| every receiver asks for more once it has drafted | missed | missed | caught |
| it asks after 15 ms, and not 150 | missed | missed | missed |
| it asks after 2 ms | caught | missed | missed, but three scripted tests of blobs catch it |
| a draft sleeps for 800 ms | caught | **missed** | **missed** |

So the one loss was the real time of a draft, which [has its own test now](#file-by-file). The wrapper is compiled into tests alone.

`conformance/run --quick` judges no check that is marked `timing`, so a slow client cannot break 2a or 2b there. It passed with its clients stopped for 0.7 s in every 2 s, on three cores that a build shared.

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

P1, P2c, P3 and P6 are as written, and so is P2b but for `catching_up`. A block is excused only for what the harness did.

## Simulated tests and checks since `702784d`

A second reader found several of these looser than at `702784d`. This lists each that differs from it, apart from new tests, as they are after that was answered.

| test or check | why it differs | as strict? |
|---|---|---|
| `repair_asks_for_little_more_than_it_lacks` | it had become a mean of 16 runs on a pinned link ([X2](bugs/bug-X2-tests-that-depend-on-their-seed.md)) | yes: it has its run, workload and limits again. The mean is a further test, with no pin. Two expected failures bound every draw, of which 4 and 13 in 32 fail |
| `the_download_is_spread_over_the_upstreams…` | it had pinned links, and bounded later runs by their mean | stricter: the first network again, and each of four draws is bounded |
| `a_validator_that_missed_every_blob…` | it had lost its lower bound | stricter: that is back, beside a direct check |
| `fewer_than_k_is_missing…` | a node that has heard from nobody must not say *missing* ([W5](bugs/bug-W5-missing-before-catching-up.md)) | yes: the five answers are still exact. The first must be `catching_up`, at its timeout |
| P2a, P2e, P5c | they had counted from signing, for a new proposer beside bulk traffic | yes: they count from the call again. What that had hidden is an expected failure (R8) |
| P2b takes `catching_up` | the old check allowed only the wrong answer of W5 there | it takes it only in place of *missing*: at the timeout, and within 12 s of a cause that the harness gave. It is no answer for any other check. The 12 s are **wider** than a node needs on a calm network, and *missing* is still taken there too |
| P2b, at a follower with only lying upstreams | such a follower cannot know its slot or set. In seed 9102884 a flood kept the new set from it, and without the flood it caught up | **wider** than the old check, which took no refusal there. It had excused any liar. Now one that lies only with its data or receipts is no excuse |
| P3c | it demanded *invalid* where 95 chunks had reached anybody, and k was 136 | it had gone by the nodes' own acknowledgements. Now it is excused only while the simulator's probes saw under k reach live nodes. On real processes it is as before |
| P4, for a proposer that misleads | the lab's own blobs were charged to that node's honest block | yes: the checker has its old rule again, and the simulator counts the lab's bytes |
| P4's limit | the 256 kB fade out by 1 MB | stricter |
| `deleting_is_prompt_…` | a node cannot tell an absence from a leap ([L11](bugs/bug-L11-a-wrong-clock-deletes-custody.md)) | **no**. The old assertion is a test for a node that runs on, and three expected failures for an absence, a pause and restarts. The later bound stays beside them |
| `a_block_is_kept_for_a_hundred_slots…` | the same | **no**: only a kill with the disk kept meets the old 107 s. The old test is an expected failure, beside the later bounds |
| `a_slot_is_deleted_on_the_chains_word…` | it had been removed with the rule that it called | it is back, with three of its four assertions. The fourth took later headers for a witness, which was L11's loss of data, and now asserts the opposite |
| `swarm/tests/epochs.rs` and `chains.rs` | they had been given `retained_slots`, since a jump of the slot no longer deletes at once by default. The guarantees always promised ten minutes ([L8](bugs/bug-L8-a-fast-chain-shortens-custody.md)) | only with `retained_slots`: by default, the same assertions now hold ten minutes later. They have the default again, and those that jump run both ways: at once with `retained_slots`, and after the ten minutes without |
| `a_follower_draws_a_block_only_in_portions` | it went from 4.0 to 4.4 with [N-trace3](bugs/bug-N-trace3-askers-were-referred-to-slow-holders.md) | stricter than `702784d`, which had no bound. The 4.0 are an expected failure (T5) |
| `scenarios/few/one-of-*` | 2.8 s, where six had 3.2 | stricter |
| `attacks/found-thin-entries` | it is marked as expected to break | **no**: its seed took 2.46 s at `702784d`, though its description said that it missed, and nothing ran it. [Other seeds have gained](bugs/bug-T6-liars-slow-the-proposer.md) |
| the simulator charges the guard's sync | it was free | stricter |
| `storage/reads.rs` | a chunk that cannot be read is not listed, and the store must say that it may have more. More segments are kept open, so a test needs 72 to pass that number | yes |

## File by file

A last reader went through every test, scenario, check and fuzzer that has lost a line since `702784d`, every test that only gained lines, and the tests and invariants inside other files. Where a workload had changed, the old one was mostly run again.
*Kept* means that the old assertion is an expected failure under that known issue. *New rule* means that the test described a rule that a fix has replaced, and compares the new values as exactly. "Now" marks what that reader added.

| file | verdict |
|---|---|
| **`crates/protocol/src`** | |
| `catalog/tests.rs` | kept (C9, L8). That later headers are a witness was L11 |
| `catalog/sync/tests.rs`; the invariants of `sync.rs`, `holders.rs` and `links` | new rule (W3); kept (N-bounds9) |
| the invariants of `catalog/mod.rs` | as strict until aliases run short, which is C2's fix |
| `holders/tests.rs` | the old case of too many claims is now kept (N-bounds9). That of false claims asserted M1 |
| `recovery/requests/tests.rs` | new rule (M2). The waits are now checked to the nanosecond again |
| `serving/tests.rs` | new rule (C7). One assertion on what a follower hears passed because it had heard nothing yet. Now it listens on |
| `swarm/tests/chains.rs`, `epochs.rs` | as strict with `retained_slots`; by default, kept (L8) |
| `swarm/tests/explaining.rs` | the jump with no time passing is now kept (L8) |
| `transfers/memory/tests.rs` | new rule. In the old order an unsaved block has a room of its own, and to evict it was W9 |
| `transfers/seeder/tests.rs`, `tests/liars.rs` | kept (T8), and now also the full-sized block of `if_every_chunk_has_gone_…` |
| the tests of `grants`, `certifier`, `contacts`, `custody`, `fetcher`, `gaps` and `publishing` | new rule |
| `recovery/tests.rs`; the tests of `watchers`, `reservations`, `scheduler`, `transfer`, `budget` and `scavenger`; `swarm/tests.rs`, `network.rs`, `rosters.rs`, `scripted.rs`; `fixture.rs` | as strict: new signatures and helpers |
| **`crates/node`, `crates/swell`, `examples`** | |
| `nodes/chain.rs`, `handle/epochs.rs` | they went in steps. Their jumps are now kept (L8) |
| `nodes/handle.rs` | new rule (W2, L11) |
| `handle/items.rs`, `cli/commands.rs` | in slow motion (X1). Now `tests/drafts.rs` holds a draft to 150 ms, and caught one that sleeps, and one that spins, for 800 ms. **Looser** for a delay in the driver, and the savings are no longer asserted of `swell run` |
| `damage.rs`, `http.rs`, `overload.rs`, `cli/common.rs`; the tests of `planner`, `workers` and `transport`; `examples/chain` | as strict |
| **`crates/lab`** | |
| `check/timing.rs` (P2b), `tests/excuses.rs` | **looser**: it takes `catching_up` where there was cause. The old predicate is now kept (W5), on one run |
| `check/repair.rs` (P3c) | it is excused only while under k chunks have reached live nodes, as the guarantee assumes. Now chunks that come later, or before their header, count too, within 0.1 s. `sim/reach.rs` shows that the old predicate asks for the impossible |
| `check/upload.rs`, `tests/items.rs`, `tests/upload.rs`; `sim/cost.rs` | stricter |
| `sim/clocks.rs`, `shapes.rs`, `incidents.rs` | kept (L11, X2) |
| `sim/repair.rs` | its five answers of *missing* are now kept (W5) |
| `sim/followers.rs`, `items.rs`, `upload.rs`, `storage/custody.rs` | as strict, or stricter |
| `storage/reads.rs` | new rule (L7) |
| `chain.rs`, `search` | as strict. A declared rate that a roster refuses is made the nearest that it takes, and the seeds from 8,000,000, which no test ran, are other scenarios |
| **the rest** | |
| `scenarios/few/one-of-*`, `attacks/found-proofless-entries` | stricter, and as strict |
| `attacks/found-thin-entries` | kept (T6). It passed at `702784d` |
| `conformance/promises.py` (2b), `trials/delivery.py`, `overload.py` | **looser**: `catching_up` where there was cause. The old answer is now kept (W5), on a real node, in `nodes/http.rs` |
| `conformance/trials/rounds.py`, `delivery.py` | they set the retention; the default is kept (L8) |
| `conformance/chain_promises.py` | the old 10b was wrong |
| `scripts/check-monitoring.py` | kept (W9) |
| `fuzz`: what a follower is told | **looser** by Synced. The old rule is now kept (W5), and a scripted test counts every Synced |
| `fuzz`: forged blocks | once a client has asked for the forged block in a slot that the node cannot judge, its bytes may get in: the node takes the client's word there, by a rule that `702784d` had too. The script now goes on with every other check, so the forged header must still not be passed on. 1,957 scripts that were steered into that case raised no alarm |
