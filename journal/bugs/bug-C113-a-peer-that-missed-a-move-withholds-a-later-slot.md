# C113: a peer that missed a move withholds a later slot

**Found by** the second test of grants.

**How it showed.** With three of four up, the moved key was refused a slot 20 later. Grants caused this.

**Cause.** `is_outdated` needs the same socket.

**Fix.** Any peer passes the signed release on, and a disk that has won [knows better](../the-keys-own-word.md) than a voter that left before.

**Test.** `a_voter_that_has_missed_a_move_…` in `crates/signing/tests/signer`.

**Cost.** A few small writes after a move.
