# The known issues after the ledger

## The problem

`02005d91` listed 117 known issues, 28 of them under "Lost data and wrong answers". Rebuilding custody and signing deleted the old
code, and with it 86 of the 138 expected failures. A deleted test proves nothing, so we went through each entry against the new code, and
wrote a test of behaviour wherever none was left. [The list](../docs/known-issues.md) now has what is still open.

## Lost data and wrong answers

| entry | now | test, or argument |
|---|---|---|
| N-sign6, N-seat6 | gone | `two_thirds_of_a_new_network_begin_and_half_with_its_disks_lost_does_not_sign_again`. No file says that a key is new |
| N-custody34 | gone | `sets_that_an_earlier_build_deleted_are_a_gap` |
| N-vow3 | gone | There is no way back to an earlier release. `a_record_of_rounds_is_kept_only_if_the_release_that_wrote_it_was_the_last_to_run` |
| N-jumps12 | gone | `nor_does_a_disk_that_makes_no_file_either` |
| N-lock6 | **still showed**; mended | `a_followers_backlog_does_not_delay_expired` |
| N-lock7 | gone | `a_follower_learns_that_its_upstream_is_cut_off_while_the_chain_waits_in_its_first_slot` |
| N-lock8 | gone | `a_validator_behind_nat_takes_no_lagging_links_for_a_partition` |
| N-brim2 | gone | `a_follower_calls_an_old_block_expired_of_which_only_a_part_is_left` |
| N-gate4 | gone | `a_follower_keeps_the_blocks_of_rounds_whose_proposers_it_was_not_told` |
| N-reach3 | gone | `a_follower_does_not_call_a_block_expired_that_its_upstream_is_about_to_fetch` |
| N-weir3 | gone | `a_node_whose_slot_leaps_does_not_deny_the_headers_that_it_has_missed` |
| N-list2, N-shelf2, N-final2 | gone | `keepers_get_records_again_and_an_old_backup_gets_its_later_pins`. Every start repairs, so no disk must be recognised as old |
| N-yard3 | gone | `pins_whose_holders_were_down_are_reported_and_come_when_those_are_back`. While a holder is down only its drain can say that its disk may go |
| N-rim1 | gone | `a_large_set_gives_pins_back_after_an_outage_of_the_owner` |
| N-rim2 | gone | `many_pins_are_found_at_as_many_strangers` |
| N-rim3 | gone | `a_ready_node_has_its_pins_back_however_it_lost_them` |
| N-moor5 | gone | `readiness_waits_for_a_slow_holder_as_long_as_it_delivers` |
| N-moor3 | **still showed**; mended | `readiness_waits_for_a_slow_holder_when_neither_has_an_address` |
| N-weir2 | gone | `an_emptied_leaver_gets_its_pins_from_a_stayer_that_was_emptied_and_has_restarted` |
| W2 | assumption: a lost disk, and every witness absent or lying | The node hears just what it would in a new network with one of four offline, which must begin |
| N-sets9 | the same assumption | A witness with an unread disk is an absent one. If one such answer stopped the signer, one liar could take every turn |
| W1, W24, N-hub7 | assumption: a later set that nobody mentions | With no word of that set, the node's messages are those of a chain that has none. A set's last slot closes all three: `nothing_is_signed_out_of_step_or_after_a_sets_last_slot`, `after_its_sets_last_slot_a_sole_validator_says_to_ask_again` |
| N-shelf1 | gone | The node saw what a joiner sees, and a joiner must not wait for every old block. Each page of a list now names the first slots of its sender's sets, so the node learns that it lacks one, and keeps those blocks whole. A liar can thereby make a joiner fetch old blocks, but only those that over a third list. `an_emptied_node_keeps_whole_a_block_of_a_set_that_only_its_peers_have` |
| N-keep10 | assumption: bounded memory | No bounded state can tell a root of long ago from one that never existed |
| W9 | assumption: no disk anywhere | Memory is bounded, and the node has signed no receipt |
| N-reach7 | gone | `a_block_over_the_limit_takes_an_honest_holder_or_a_certificate`. With no certificate and under a third holding it, the block is a stranger's input past the node's limit. To take it would let one liar pass the bound on memory, so the get is refused with the limit. The root proves the length, so no liar can cause that for a block within the limit. The error is transient, or a proposer could end a chain's `verdict(root).await?` |

## Hangs from refill, leases and old releases

| entry | now | test, or argument |
|---|---|---|
| N-vow6, N-age6, N-age15, N-ops12, the second half of N-keep13 | gone | They needed mixed releases, a downgrade or a stand-in |
| N-gate5 | gone | `readiness_does_not_wait_long_for_a_holder_behind_nat_that_has_gone` |
| N-hist14 | gone | `readiness_does_not_wait_for_blocks_that_peers_have_deleted` |
| N-hist22 | gone | `an_idle_node_notices_that_its_disk_works_again` |
| N-hist4 | gone | One question names 128 roots. `a_quick_roll_keeps_the_records_of_many_pins_and_of_fetched_blocks` |
| N-custody2 | gone | A fetch needs no stand-in, so there is no room to wait for |
| N-custody7, N-keep3 | gone | `a_false_jump_deletes_nothing_until_it_has_stood_and_does_not_keep_later_pins`. Such pins stay until one retention of live blocks has shown the slot false |
| N-list1 | gone | A peer's slot counts from the time of asking, so a late answer cannot lower it |
| N-ready12 | gone | `a_flood_of_strangers_headers_takes_no_turn_from_a_validator` |
| M17 | gone | `a_third_that_floods_the_relays_does_not_delay_a_search_behind_nat` |
| N-pith1, N-hist18 | gone | Their expected failures now pass: `so_is_one_that_they_are_told_of_seconds_late`, `so_may_they_if_a_new_slot_was_signed_meanwhile` |
| N-keep9, N-hist7, N-oath5 | **open** | A pin gets its slot from a quorum. A node that hears none may be replaying, and must delete nothing |
| N-keep8, W5, C7, L11's 503 | **open** | Each says "ask again" or refuses, and loses nothing |
| N-seal7, N-oath7, N-sign1, N-audit11, N-ready1 | **open** | These turns are the price of the signing rule |

## What the new tests found

- **A relay never fetched a root that had waited 12 s for one of its eight places.** It believed an offer for 12 s, and the wait counted.
  A follower with a long backlog, or a validator behind NAT, then lacked those blocks for as long as it kept asking. Waiting no longer counts, and an offer
  that has brought nothing keeps half of the places.
- **Readiness gave up after 12 s on pins that only a relay could bring.** A relay sends nothing until it has the whole block, so the owner saw no gain.
  It now waits 60 s once a relay has found a holder, and each pin that arrives renews that for the others.
- **A get that lacked only replies to say *expired* queued behind a backlog's repeated questions.** It now goes first.
