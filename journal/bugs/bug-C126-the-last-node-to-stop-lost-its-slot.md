# C126: the last node to stop lost its slot when its directory moved

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** All stopped in a slot with no block, and the chain then halted. The fix of C112 caused this.

**Cause.** The copy believed a release that named the current slot as taken.

**Fix.** A copy from a clean stop trusts its guard about its own processes. An empty directory still loses that slot.

**Test.** `the_last_node_to_stop_keeps_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
