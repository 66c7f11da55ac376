# L8: a fast chain shortens custody

**How it showed.** With the default retention and told slots, all four nodes answered 404 for a certified block after 110 slots and 9 s. Ten minutes are promised.

**The cause.** The ten minutes were turned into slots once, by the chain's estimate of its pace.

**The fix.** By default a saved block has a [lease](bug-L11-a-wrong-clock-deletes-custody.md) of ten minutes at least, in running time. Until it ends the block is listed and served, and
its epoch's validators are still let in. A node whose client asks for a root takes a header of an expired slot as it takes a stand-in, so one that never had the block can fetch it too.
Leases end on a timer, so a chain that has halted gets its disk back. A `retained_slots` that is given still counts only slots.

**Tests.** `by_default_a_chain_that_outruns_its_estimate_still_has_ten_minutes`; in `swarm/tests/leases.rs`, `by_default_a_block_is_served_for_ten_minutes_however_fast_the_chain_goes`.

**What it cost.** Such a chain needs disk for ten minutes of its blocks, where it needed room for T. A full disk acknowledges nothing.

**What is left.** Lost custody of slots that the chain has outrun is not fetched again unasked. A node that holds no block of an outrun epoch does not dial the validators that left with it.

**A second reader tried** a chain that replays its history, and found two bugs that the fix had caused. One leased block kept every later epoch, so the 257th validator set in ten minutes was refused. Outrun epochs now stay
only among the last 200. And every slot went through every lease, on the network thread; beyond 1,024 spared blocks that is now done once a second, so deletion can be a second later. Tests:
`a_chain_that_replays_many_epochs_keeps_only_so_many_for_its_leases` and `a_fast_chain_does_not_go_through_all_its_leases_in_every_slot`. The leavers that are not dialled have the expected failure `known_issue_l8_…`.
Keeping every epoch for ten minutes would mend that, but a node that starts behind its chain would then let in every validator that was ever removed.
