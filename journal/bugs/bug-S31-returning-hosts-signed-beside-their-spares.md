# S31: hosts that returned in a partition signed beside their spares

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** Three of four stopped cleanly, two spares took over, and the three restarted apart from them.

**Cause.** Their disks still counted as the active ones.

**Fix.** A node that stops while it has a spare votes again only once it has its key, its spare yields, or every voter answers. If every validator has a process on both sides, both can still sign.

**Test.** `hosts_that_have_left_their_keys_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** If two such nodes return without their spares while a third is down, they wait.
