# The tests that changed with paths and bulletins

Each test, scenario and checker that changed after `1cc0272c` was compared with its earlier text, by a reviewer that wrote none of them. The verdicts are model-reviewed, and come from reading unless a run is named.
*Justified* means that the old test asserted a withdrawn or wrong rule, and that the new one is checked as strictly. [The last review](changed-tests-of-deadlines-and-trees.md) has the live path's redesign, and what is still weaker from before.

## Still weaker

`test_a_node_that_drains_or_is_alone_…` read the feed once, just after a start without its log. It now tries for 10 s. The old test was right, since a read without `follow` is to end with the blocks that had come.
The old assertion is the nightly variant `at_once`, an expected failure with a known issue. **The fault is not mended.**
We think that the first scan of the disk dates its blocks after the reader began, so that the reader does not wait for them. A crash loses unread entries too, and should show the same. Date that scan with the node's start, and require `at_once`.

## Issues that were closed on one seed

An expected failure that passes on its seed need not be mended. We ran the scenarios of two of them on seeds 1 to 10, at `db9a6ffd`.

| was | limit | the slowest live block | verdict |
|---|--:|---|---|
| `m47`, a long backlog | 3.5 s | 1.63 to 2.15 s | Mended. It failed on 2 seeds of 10, with up to 6 s |
| `n_heal1`, a healed partition | 2 s | 1.52 to 2.13 s | Better: 2 seeds fail, where 4 did with up to 4 s. Its known issue is back |
| `N-cap1`, a very slow uplink | | not run | Better: [one seed in twenty](capacity-and-pace.md#wrong-guesses) fails, and not one in five. It is X5's small block on another seed, and that issue stays open |

## The verdicts

| tests | verdict |
|---|---|
| M38 | As strict. Seed 13 passes by chance and is required, with the same events. Seed 27 is the expected failure; it held when we ran it at `c21ac7ee`. So one seed was gained and one lost, and the issue is as open as it was |
| X5's small block | As strict, likewise. Seed 7 is required, and seed 6 is the expected failure. The files differ in nothing else |
| `uploads-beside-blocks.toml` | Stricter: required, with the same seed and limits. Some other seeds miss them, and the known issues say so |
| The redesign's four weaker rows | Mended. The crowd of leeches, the spare feed, the askers of 48 chunks and the blocks of 0.5 s each have a test again |
| The conformance trial `signing` | Stricter. It is what it was before its kills were moved last, byte for byte, under its limit of 280 s. `signing_after_kills` had the same order and a longer limit, so nothing went with it |
| P2a's excuse for a lost told turn | Stricter. A validator that is silent since 1 s after the restart is also down at the publish, so no new case is excused |
| `a-crowd-and-short-slots.toml` | Stricter: a limit of 4.8 for 7, and a longer tail |
| `a_request_that_needs_memory_takes_a_supplys_…` | Justified. Its set-up raced the documented 5 s after which a publish gives up on a frozen disk. The publish now waits for the network thread. The choice of whom to close does not depend on where a request waits, so closing the publish would still fail the test |
| `a_draw_waits_out_a_silence_…` | Justified. The wait now counts from the last chunk, so one exact time is 100 ms later. The bound for a trickle stays, and a new test bounds repeated outages |
| `a_record_is_dialled_and_passed_on_…` | Justified. A linked validator's other addresses are now probed, since they can be paths. It still asserts that only a proven address is dialled or passed on, and the tests of the probes' ration are unchanged |
| Three tests of stripes in `following.rs` | As strict. They take a longer block, since small ones go whole, and a new test has those |
| The CPU's meter, and `PeakMeter` | As strict. The tests of `load.rs` moved to `cpu.rs`, with their values |
| The golden vectors, and the fuzzer's trees | Justified: a subscription has one more byte, and wire version 5 is unreleased |
| A lost block in the feed, and a moved relay | Stricter: no longer expected to fail. Only the nightly job runs them |
| `test_a_follower_of_leavers_…` | Stricter. It is required, and the follower must get the block, where "not ready" had been enough |
| `tests/check`'s excuse for `no_validator_set` | Stricter. The whole set must have expired, and have no last slot. Three forgeries show it |
| `test_one_host_signs_after_all_have_stopped` | Justified. The release of format 5 can leave two spares after clean stops too. The case promotes only if the old disks show that, a crash must not cause it, and the upgrade's steps now say so |
| The waits for a stream's first slice, and the wait for 100 blocks in `test_each_block_comes_once_…` | As strict. Each establishes its case's premise. The kills go on for at least the old 25 s |
| Three cases of a change of sets, two of an archive, and the rig's reading of etcd | As strict: only set-ups changed |
| `test_faults_under_load`, and the tests of `egress` | As strict: a function was split, and another has a new argument |
| `test_blocks_are_on_time_in_each_flood`, which is new | It has one limit for all floods. Short junk misses it and is an expected failure, with a known issue. Nothing that was required became one |

Wholly new tests were only sampled. The limits on time for paths and sentries are all nightly, and two of them [failed on a starved host](paths-and-sentries.md#measured).
