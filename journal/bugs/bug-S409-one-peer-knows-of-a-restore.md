# S409: a restored voter opens no gap if only one peer of three can tell it (open)

**Found by** the test of the fixes for lost marks.

**How it showed.** D was down from before B's backup. A won a slot from B and C, signed unseen, and lost its host. B was restored, D returned, and A signed the slot again.

**Cause.** A used disk opens its gap only if half of its peers name another process, so that one liar cannot. A's new disk knew nothing, and D named the backup's process. Both counted as denials.

**Fix.** None was tried. A peer with no record should abstain, but its offer looks like an heir's. A copy could open its gap on one peer's word.

**Test.** `test_a_restored_voter_beside_a_peer_that_was_down` is expected to fail.
