# M7: requests for single chunks starve old blocks

**How it showed.** Seven keys asked for one chunk at a time of 16 blocks each. Three holders then served a 16 MB block to nobody for over 60 s.

**Cause.** Reads went round the blocks, four in a tick, so the honest request waited longer than its asker did. The uplink and the table of 128 blocks were shared by block too,
and contested blocks and a live block's spare peers went before all old ones without end.

**Fix.** Turns go by peer, at the disk and on the uplink, and outlast links (`transfers/turns.rs`). Old blocks have one in four of the scavenger's pieces. The block that leaves a full table is one whose askers want the most.
The block now comes in 1.8 s on real processes.

**Tests.** `askers_take_turns_…`, `an_old_block_has_a_part_of_the_uplink_…` and `peers_that_ask_for_many_blocks_…` in `transfers/tests.rs`.

**Cost.** Items and contested blocks can lose a quarter of the scavenger's pace.

**Limit.** Equal turns are all that can be had without knowing who is honest. With L leeches, a lone holder gives an asker 0.9/(L+1) of its uplink: 16 MB from 100 Mbps take about 12 s at L = 7.

**A second reader** made a test of that, `known_issue_m7_…`: with 10 leeches among 31, an asker had 1,556 of 2,700 chunks after 12 s. It breaks a promise, and is a known issue.
Leeches that ask just as the honest node does cannot be told from it, so no order of turns mends it.

**In a crowd** of over 32 askers, the holder's contacts have three turns in four, since all the liars of a large network can dial in and only some of the honest are linked (`a_crowd_that_dials_in_…`).
The honest contacts then pass the block on. An asker that is no contact pays for it with three quarters of its turns.

**Among 1,000** (`scarce/one-asker-liars-1000`, seed 101) the lone asker never links to the holder, and has all at second hand: 846 of 1,421 chunks 10.5 s after the holder's return. About 25 honest nodes ask the holder beside 333 leeches.
In a run with the change below, it sent them 60 to 160 chunks a second, of the 1,000 that its uplink carries. Leeches had up to 600 pieces, and 2,400 to 3,500 messages went out each second, mostly `Load`, and `Holding` in answer to their requests.
`scenarios/known-issues/M7-a-lone-asker-among-leeches.toml` has the same shape at a size that CI can afford.

**Tried, and failed.** Three quarters of a turn go to whoever wants a chunk that nobody has been sent, as a leech always does. Keeping that for contacts in a crowd, and counting only their chunks as sent, changed little:
8.3 to 8.0 s among 250, 15.7 to 15.3 s among 135, and still over 22 s on another seed. Not tried: to answer a repeated request for chunks that are not held only once.

**The favour was spent on proofs.** With the fix of [N-seek1](bug-N-seek1-a-lone-asker-waits-for-its-neighbours.md), the case among 135 took 14.5 to 15.9 s from the holder's return (seeds 1 to 3). Nearly half of the holder's pieces were proofs for leeches.
They were favoured for wanting a chunk that nobody had been sent, and a feed sends its proofs first. Where over 32 wait, one that wants a proof is now not favoured (`feeds/order.rs`), and the same seeds take 10.1 to 11.3 s.
Leeches that ask for no proofs did little better: 11.1 to 11.4 s, in a trial build. Tests: `attacks/a-lone-asker-among-leeches` and `in_a_crowd_the_favour_…`. The cost is that an honest asker in a crowd has a quarter of its turn until its proofs have gone.

Keeping the favour for contacts was tried again. Alone it gave 12.4 to 13.6 s. With the fix, against leeches that ask for no proofs, it gave 11.2 to 12.2 s, which is no gain.

**What is left.** Seeds 101 to 120 take 9.7 to 12.2 s, and seed 118 is late. The scenario of the known issues now has that seed.

**Among 1,000, at `7a5300d`** (simulated, seed 101 only). The liars are a third that claims, drips, redials and asks. This is the wait of the last asker:

| | nobody lies | with liars |
|---|--:|--:|
| one holder of 2 MB on the slowest link, one asker | 9.3 s | **12.1 s** |
| the same, and everybody asks | 5.6 s | 6.6 s |
| exactly k chunks of 0.18 MB at eight nodes, one asker | 1.1 s | 2.5 s |
| the same, and everybody asks | 6.4 s; none in 14 s before the fix of [N-fetch23](bug-N-fetch23-scattered-parts-stay-apart.md) | 4.0 s |
| 1 MB that was never announced, 30% down, one slow asker for each of ten or five roots | 10.7 s | 7.9 s |
| one such root, and everybody asks | 5.2 s | 4.6 s |

The first two rows are `scenarios/scarce/*-1000.toml`, timed from the holder's return, which is 1 s after the first request. The others are `tests/sim/scarce.rs` with `SWELL_VALIDATORS=1000 SWELL_SEED=101`.
The two in which everybody asks and nobody lies, for scattered chunks and for an unannounced root, were run with the first fix of N-fetch20.
A run with liars takes 8 to 15 minutes of a core.
