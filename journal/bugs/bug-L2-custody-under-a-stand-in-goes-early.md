# L2: custody under a stand-in goes early

**How it showed.** A node that had not been told the height fetched a block of height 500, and acknowledged 286 chunks. At height 501 it had none, and called the block expired.

**The cause.** A stand-in has the node's own slot, which was 0. That slot ended its custody, and went into the list of deleted roots.

**The fix.** A block that is saved under a stand-in has a [lease](bug-L11-a-wrong-clock-deletes-custody.md) that does not rest on its slot. Where slots are told it is T + 4 heights,
counted no faster than time passes, and two at most for a jump. Time alone would not do, since a chain can halt for longer than the retention; nor would heights alone, since a chain
replays them. A stand-in makes its root *expired* only once it has served a lease.

At first that limited a validator that replays its chain's history: the room for its clients' blocks, 4,096 + T, came back only as leases ended. Now that room counts
only slots that have not expired, as before. Those that are left behind have a room of 16,384 blocks, and of the bytes of min(4 T, 4,096) of the largest. When it is full, further blocks wait for a
[turn](bug-N-custody2-a-long-replay-waits-too-long.md), and a get that runs out of time says `catching_up`. So a validator saves whatever it calls available.

**What failed.** Delivering such blocks without saving them left a node that said *available* of what it did not hold, and it hit the last blocks of a replay, which are the ones that are still owed.
Refusing them until there is room would stop the chain for ever, since these leases end only as heights pass. Saving all would let a fast link fill the disk.

**Tests.** `custody_that_is_taken_while_behind_outlasts_learning_the_height_and_a_restart`; in `swarm/tests/leases.rs`,
`a_block_under_a_stand_in_outlasts_a_jump_a_replay_and_a_halt_and_then_goes` and `a_chain_that_replays_its_history_is_slowed_down_before_it_fills_the_disk_and_is_not_stopped`, and
`a_node_that_replays_its_history_saves_what_it_calls_available`.

**What it cost.** Disk: after a jump, stand-ins stay for a retention. On a chain that skips most heights, they stay until about T / 2 slots have really begun.
Speed: by arithmetic, with the defaults a replay averages at most 27 blocks a second, and 21 MB a second; for its first retention, twice that. A follower promises no custody, and is not held up.

**A second reader tried** to use up the room for stand-ins that a jump leaves behind. Supplied blocks counted towards it, so peers could have it filled, and a block that the node's own client
fetched was then not saved. They no longer count, since they have a room of their own; a restarted node cannot tell them apart, and counts them until their leases end.
Test: `what_peers_have_had_supplied_does_not_keep_a_clients_block_from_the_disk`.
