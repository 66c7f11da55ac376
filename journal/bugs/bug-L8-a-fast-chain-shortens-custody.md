# L8: a fast chain shortens custody

**How it showed.** With the default retention and told slots, all four nodes answered 404 for a certified block after 110 slots and 9 s. Ten minutes are promised.

**The cause.** The ten minutes were turned into slots once, by the chain's estimate of its pace.

**The fix.** By default a saved block has a [lease](bug-L11-a-wrong-clock-deletes-custody.md) of ten minutes at least, in running time. Until it ends the block is listed and served, and
its epoch's validators are still let in. A node whose client asks for a root takes a header of an expired slot as it takes a stand-in, so one that never had the block can fetch it too.
Leases end on a timer, so a chain that has halted gets its disk back. A `retained_slots` that is given still counts only slots.

**Tests.** `by_default_a_chain_that_outruns_its_estimate_still_has_ten_minutes`; in `swarm/tests/leases.rs`, `by_default_a_block_is_served_for_ten_minutes_however_fast_the_chain_goes`.

**What it cost.** Such a chain needs disk for ten minutes of its blocks, where it needed room for T. A full disk acknowledges nothing.

**A node with no block of an epoch** dropped that epoch's leavers when its slots expired, and could not fetch what only they had. Now an epoch stays for ten minutes of running time after its last live slot.
A node cannot know when the epochs from before its start ended, and must not let in every validator that was ever removed. So for its first ten minutes it remembers them, and deals with their validators only
while a client has waited over 2 s for a block. The cost is that a removed validator may have a link for that long. Lost custody of an outrun slot is now fetched again, for as long as its lease lasts.
Tests: `a_node_with_no_block_of_an_outrun_epoch_…`, `a_young_node_dials_those_who_left_before_its_start_…` and `lost_custody_of_an_outrun_slot_is_fetched_again`; with real nodes, `a_newcomer_to_a_fast_chain_…` and `rot_is_mended_in_a_slot_that_the_chain_has_outrun`.

**One slot that is told far ahead,** where `retained_slots` is given, deleted all custody for good. The chain's word still expires it, since the node cannot tell that from catching up. But after a jump of
over a quarter of the retention the files stay for a retention's time and an eighth, and a stand-in's slot no longer says where a restart begins. So a restart undoes the mistake. At first it did not if the node had since saved a block that was
signed for the false slot, which is [N-custody15](bug-N-custody15-a-block-of-a-false-slot.md). Test: `a_restart_undoes_one_slot_that_was_told_far_ahead`.

**A second reader tried** a chain that replays its history, and found two bugs that the fix had caused. One leased block kept every later epoch, so the 257th validator set in ten minutes was refused. Outrun epochs now stay
only among the last 200. And every slot went through every lease, on the network thread; beyond 1,024 spared blocks that is now done once a second, so deletion can be a second later. Tests:
`a_chain_that_replays_many_epochs_keeps_only_so_many_for_its_leases` and `a_fast_chain_does_not_go_through_all_its_leases_in_every_slot`.

**What is left.** Those ten minutes, and the files that a jump keeps, can take the disk past 117 slots. Test: `known_issue_l8_…`.

That cannot be mended. A chain that runs r times as fast as its `slot_duration` has r × T slots in ten minutes, where the default T is the slots of ten minutes. Each block is owed for those ten minutes, without help from peers, and k chunks of random bytes cannot be kept in less than the block's length.
So any r above 1.17 passes 1.17 T slots, and no way of storing them keeps to the bound's bytes once r is above 1.17 × 1.06 × (1 + 1 / lanes), which is 2.5 at most. The test has r = 10: 1,000 blocks. To refuse those beyond the bound would leave them without certificates.
As for a jump, a node is told the same slot whether the chain has really gone there or has made a mistake that a restart will undo. Whatever deletes at once in the first case deletes custody that is owed in the second.
