# C132: a key with a spare loses the told slot in which a joiner starts (open)

**Found by** the second test of [releases](../the-keys-own-word.md).

**How it showed.** It needed the joiner's vote, and refused that slot for good.

**Cause.** A voter's first vote begins after its current slot.

**Why it is open.** It was found too late for an attempt. A joiner looks like a voter that has lost its disk, which may have given the slot to the spare.

**Test.** Its script, which is expected to fail.
