# C140: a dead proposer's broken stream is not called abandoned

**Found by** a comparison with the promises.

**How it showed.** Its readers are told *missing* after 12 s.

**Cause.** *Abandoned* is final, and needs [the proposer's word](../a-proposers-word.md).

**Why it stayed open.** Its peers see the same if the proposer is cut off, finishes its block, and returns with it. Calling that one abandoned was W135.

**Test.** `known_issue_dead_proposer_…` in `crates/node/tests/nodes/silent_proposers.rs`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
