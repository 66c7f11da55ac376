# W119: after a restart, a fast chain's empty slot is called expired (open)

**Found by** the test of the record.

**How it showed.** A restarted node said *expired* of an empty slot that was 20 s and 140 slots old. Its peers listed it as empty.

**Cause.** The node does not know the slot's age. Peers say which slots have had their time, but a peer that has restarted says the same as one for which none has.

**What failed.** Calling a slot young while an earlier slot's block is owed. A node that was stopped owes its blocks for longer than its peers, and would then list a slot as empty whose block they have deleted. That is the worse answer.
A fix needs peers to say since when they know the ages.

**Test.** `known_issue_w119_…`, which is expected to fail.
