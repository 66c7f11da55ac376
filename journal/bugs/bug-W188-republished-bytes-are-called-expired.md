# W188: bytes that a cut-off proposer has just published again are called expired

**Found by** a reading of the rule for *expired*.

**How it shows.** A block has expired everywhere. A proposer publishes the same bytes while it is cut off. A get at another node, with no slot named, says *expired*.

**Cause.** The node has deleted the root, and a quorum freshly denies it. It waits for its other links too, but not for validators that it cannot reach.

**Why it stayed open.** In another history that validator is down, and publishes nothing. Every other node gets the same packets, and must say *expired* with 30% offline.
We tried waiting for every validator's denial. That mends the first history, and gives 503 in the second for as long as anybody is down or behind NAT, so three tests of *expired* failed. A certificate's signers are in every quorum, so only a block with none is concerned, and the next get finds it once the cut ends.

**Test.** `known_issue_republished_…`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
