# What quotas do not replace

Quotas, the one queue and the credit were meant to make nine older mechanisms needless. We turned each off by itself, and ran the tests that it was made for.
**Every removal broke a promise or a bound, so all nine stay.** Quotas govern what providers push of a live block. These govern requests by name, restarts, and traffic that is about no block.

Runs are simulated or scripted, on each test's own seed. The switches are in [a patch](../bench/experiments/removals/README.md).

| removed | test | without it |
|---|---|---|
| the window of 6.2 s in which credits pay for upkeep | `handshakes_cannot_take_a_proposer_over_its_cap` | the proposer sends 1,611 kB, of 271 allowed |
| | `one_proposer_keeps_the_cap_of_each_of_many_blocks_in_a_window` | about 8,800 kB, of 470; all 48 blocks break promise 4 |
| the wait after a crash | `a_proposer_keeps_its_cap_however_often_it_is_restarted_…` | a proposer that restarts every 0.2 s sends 367 MB. Three scenarios and two tests with a single restart still hold |
| referrals and portions (`draws`) | `a_restarted_proposer_refers_or_paces_its_askers`, and eight more | askers draw 4.5 times the block |
| rations | `that_node_keeps_the_cap_among_many_askers_though_some_lie`, and two more | the one node with a draft sends 7.9 MB, and passes a proposer's cap in all three |
| Reserve | 2 MB among small blocks, four seeds | the slowest pair takes 2.02, 2.36, 2.43 and 2.31 s, against 1.89, 2.02, 1.96 and 2.10 |
| the bypass | `every-holder-but-the-proposer-slows` | the block is still awaited after 35 s, where 12 are promised |
| | `N-trace4-a-thin-path-to-all-but-the-proposer` | 29 s |
| sparing | `slow_validators_do_not_take_the_proposer_past_its_cap` | the proposer sends 3.3 times the block |
| sounding | `slow_validators_that_lose_their_disks_do_not_pass_the_cap_…` | 3.2 times. Its three other tests and two scenarios hold |
| the rescue | `liars_that_take_turns_and_new_links_are_not_waited_out` | the block does not come in time |
| | `fetch-behind-a-long-queue` | 12.3 s |

Sounding is the nearest to needless, and has 67 lines.
