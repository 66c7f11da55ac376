# C129: a plain upgrade inferred a long retention, and stalled the drain

**Found by** the test of the fixes of retentions and supplies.

**How it showed.** A node that had lately been down kept its blocks for up to 20,000 slots, and no peer took them over.

**Cause.** The attempt at L65 guessed the retention from the blocks' ages.

**Fix.** That attempt is undone.

**Test.** Its script.

**Cost.** L65 is open again.
