# W119: after a restart, a fast chain's empty slot is called expired

**Found by** the test of the record.

**How it showed.** A restarted node said *expired* of an empty slot that was 20 s and 140 slots old. Its peers listed it as empty.

**Cause.** The node does not know the slot's age. Peers say which slots have had their time, but a peer that has restarted says the same as one for which none has.

**Fix.** Each list names the first slot of which its sender owes a block. An empty slot is listed if over a third of the stake owed an earlier block, and this disk has deleted no later one. A block of that slot would then still be here.
The node's own earlier block is not enough: one that was stopped owes its blocks for longer than its peers.

**Test.** Its script, and `after_a_restart_an_empty_slot_outlasts_the_block_before_it`.

**Cost.** After a restart of all, such a slot is listed for up to ten more minutes, as its blocks are. An empty slot before the oldest retained block is still called expired.
