# C3: seventeen validator sets kept a node from starting

**How it showed.** Where the chain tells the slots, a node exited with "a node takes 16 future epochs at most" once 17 sets
followed its newest block, whether they were in its roster or on its disk. After 17 changes no node with an empty disk could start.
A wall clock that was behind did the same.

**Cause.** A starting node guesses its slot, and put its own sets through the limit that is meant for a client's new ones.

**Fix.** The limit is only in `push_within_limits`, which a running node uses. A start applies none.

**Test.** `a_node_starts_however_many_sets_follow_its_newest_block`, in `crates/node/tests/nodes/handle/epochs.rs`.

**Cost.** None. A node that has many sets beyond its guess takes no new one until it has been told the slot.
