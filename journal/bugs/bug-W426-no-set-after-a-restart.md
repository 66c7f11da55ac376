# W426: a restarted node had no set for a true certificate

**Found** earlier, and listed among the known issues without a test.

**How it showed.** After a restart, verifying gave 409 `no_validator_set` for an expired set with no last slot, which the node had verified by before.

**Cause.** Such a set counts only if peers have named it, and only archives stored that.

**Fix.** Every node writes an archive's mark for a set that has ended and that peers have named. It forgets those marks if its directory is replaced, since the new one lacks the expired sets.

**Test.** `tests/run --bug W426`.

**What is left.** A node that was down from a set's end until it expired cannot know that no other set came between.
