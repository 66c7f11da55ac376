# N-keep15: a short get went by the time at which the node had last woken

**Who found it.** Trying [N-keep8](bug-N-keep8-a-leaver-never-says-expired.md) on real nodes.

**How it showed.** On four idle validators, two in five gets of a deleted block with a timeout of 0 or 100 ms said `catching_up`, though all peers had answered within a millisecond.

**The cause.** Peers are given 0.15 s, and a short get waits 0.22 s for that. But the protocol counted only until its last input or timer, which at an idle node is up to 0.25 s ago.

**The fix.** The driver gives it the time at which the get ends.

**Test.** `peers_have_had_the_time_of_a_short_get_though_the_node_has_slept_through_it`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
