# W193: a proposer that lost its disk forgets its word

**Found by** the fix of W170.

**How it showed.** A proposer called a slot unused, crashed, and was wiped. Its chain went back to that slot, every validator answered, and it was willing to sign.

**Cause.** Only the disk and a release have the slots that were passed.

**Why it stayed open.** The word may have reached only a follower or its own client. Every validator then says just what it says if no word was given, and there a chain that waits for the slot must go on.

**Test.** `known_issue_lost_word_…` in `crates/signing/tests/signer/passing.rs`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
