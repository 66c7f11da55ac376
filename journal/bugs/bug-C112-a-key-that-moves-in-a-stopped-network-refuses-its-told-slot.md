# C112: a key that moves in a stopped network refuses its told slot

**Found by** the second test of grants.

**How it showed.** All stopped cleanly, and one key moved to a new host. It refused the awaited slot for good. Grants caused this.

**Cause.** A stop gives the key back only on live links.

**Fix.** The last peer to stop asks for [a release](../the-keys-own-word.md), and a process that was told no slot sends one too.

**Test.** `a_key_that_stops_after_its_voters_…` in `crates/signing/tests/signer`.

**Cost.** A node whose peers have all stopped signs no later slot. It keeps the current one, so a move still loses a slot that had begun by then.
