# The tests that changed with deadlines and trees

The followers' trees, custody in parts, the new transport threads and the move to [the rig](one-rig.md) changed existing tests, and so did the live path's redesign (deadlines, capacity apart from pace, earned uplinks).
Each change was compared with its text at `6f54d6ec`, by a reviewer that wrote none of them. The verdicts are model-reviewed, and come from reading unless a run is named.
*Justified* means that the old test asserted a withdrawn rule, and that the new rule is checked as strictly.

The redesign has [its own section](#the-live-paths-redesign). [The next review](changed-tests-of-paths-and-bulletins.md) checked the mends of its first four rows.
No test that was required at `6f54d6ec` became an expected failure, and no expected failure moved to another seed.

## A measure that reads lower

`facts/traffic.rs` charged the last sampled block with every later block's bytes in its 6 s window, and left those blocks out of the denominator. It now leaves that block out.
That is right: with a tail of over 6 s both builds agree, and with a short one only the new measure comes near them. Each cell is the validators' mean download and upload, in blocks.

| simulation | tail | old measure | new measure |
|---|---|---|---|
| 5 validators, 100 kB every 250 ms | 8 s | 1.78, 1.18 | 1.78, 1.18 |
| | 1 s | 2.29, 1.71 | 1.78, 1.19 |
| `a-crowd-and-short-slots.toml` without its followers | 7 s | 1.97, 1.70 | 1.97, 1.70 |
| | 3 s, as shipped | 3.93, 3.70 | 1.88, 1.69 |

The scenario files with a `download` limit have tails of 6 s or more. Figures from runs with shorter tails cannot be compared across this change.

## Still weaker

| what | how | what would make it as strict |
|---|---|---|
| The target `a-crowd-at-three-doors.toml` | Its tail of 4 s samples only the earlier blocks' traffic | A tail of 7 s |
| Hostile followers | They set `public = false`, so they test what they did. Public trees now have `a-crowd-among-liars.toml` and the seeds from 7,500,000, but not the older attacks. CI does not run `scenarios/crowds` | Run `hostile.toml` both ways |
| `a_client_does_not_push_out_…` | It waits 650 ms more, since other upstreams now have their time to push, and takes a request from any earlier moment | Clear the record before the last announcement |
| `test_strangers_feed_each_other_…`, which is new | Its set-up wanted all 18 followers to relay, failed once, and now wants 12. A follower that has dialled all the others first cannot show that it is reachable, and stays a leaf | Mend that, and want all 18 |

## Weaker, and mended

| what | how it was weaker | mend |
|---|---|---|
| `a_verdict_never_goes_back` | Its earlier fix for republished bytes was right, but an `available` event for the later slot did not count, and no forgery showed that case | The event counts, with a forgery |
| The target `a-crowd-and-short-slots.toml` | Its limit of 7 on upload rested on the old measure, and its tail was 3 s | A limit of 4.8, and a tail of 7 s |
| P2a's excuse for a lost told turn | It covered any validator that was down at the publish, even one that had answered | It counts only one that has been down since 1 s after the restart, and a test has one that dies later |
| W42 (two scripts), W56, C156 | They were deleted before their cases had landed | The cases are in `delivery/` |

## The rest

| tests | verdict |
|---|---|
| 300 entries of `tests/bugs/list` | Each has a case with its marker, but for two scripts that only changed folders. None was open, and none ran in every CI. Of 20 scripts compared with their cases, 18 are as strict. W115 and W137 are justified: a node may lack a header for a moment, must then say `unheard`, and must learn it in time |
| P5g's extra seeds | As strict. The floor of 15 and the seeds stay, the extra runs must break nothing, and no seed counts twice |
| `histories/model.py` | Justified. An `available` event is raised only for a header, so it shows that the copy came with one |
| `tests/check` | Stricter, since the feed's blocks count too. `no_validator_set` is excused only where sets change and the slot had expired before the process started |
| `check/load.rs`, `facts/followers.rs` | Stricter: a limit on the median, and every live follower of a public network is timed |
| `.ci/`, `scripts/scenarios.py` | As strict. The check that a known issue names its scenario has moved to a job of its own |
| `crates/custody` | As strict: only accessors changed |
| `crates/lab/tests/storage` | Justified. Short blocks are packed, and `short.rs` reads them back |
| Serving and following, in `crates/live` | Justified where stripes, subscriptions and requests changed, and otherwise as strict |
| `the_download_is_spread_…` | Justified: the slowest upstream may be left out. Its limit on download fell from 1.7 to 1.5 |
| `followers_get_live_and_old_blocks_…` | Justified: a follower of a cut-off upstream is not ready. Delivery to the second tier with two of four validators is no longer tested |
| Two more waits in `crates/node/tests` | As strict. Each establishes its test's premise. The failure in `returns.rs` was not reproduced, so a fault there is not ruled out |
| Transport | Justified. The test of a week's drift went with its estimate. A slew of 8% replaces it, and another test crosses the wrap at 256 s |

## The live path's redesign

| tests | verdict |
|---|---|
| `in_a_crowd_the_favour_…` | Weaker, and mended. It asserts a predicate. The old case of 40 leeches now runs through `Transfers`, as `in_a_crowd_of_leeches_…` |
| `a_feed_falls_behind_…` | Weaker, and mended. "No other block waits for a spare feed" is now `a_feed_that_gets_only_what_is_spare_…` |
| Three tests of the order of blocks | Weaker, and mended. Askers want 18 chunks, so none passes its portion. `askers_that_pass_their_portions_…` keeps 48, and asserts the new order |
| `a_proposer_that_publishes_more_…` | Weaker by design, and mended. Its blocks take 1.2 s. The old case of 0.5 s is back, with its new outcome |
| `blocks_follow_a_link_that_halves_and_doubles` | Weaker, and mended. It let the pace stay at 2.5 times the link, which hid a policer that was taken for random loss. It now wants 1.25 during the first block and after the second. Between them a cut for loss may expire once |
| Contested blocks, and reservations | Justified: a contested block is live with a late deadline, and only the receiver ends a hold |
| Two tests of spells | Stricter. They had required the fault |
| `m40`, `m47`, `n_heal1`, `n_loss1`, `n_train1`, `n_train2`, K20, M49 and three scenarios | Required again, with the same seeds and limits. This review did not run them |
| `uploads-beside-blocks.toml`, which is new | It was first required without its target's limits. It now has them, and meets them on its seed |

Not compared: the other moved scripts, the launchers' helpers, and the golden packets. Wholly new tests were only sampled.
