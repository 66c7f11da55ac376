# C36: a waiting publish kept a restarted node from catching up

**Found by** the test of large sets.

**How it showed.** Among 190 validators, a chain that repeated `publish` got `catching_up` for over 70 s.

**Cause.** Each call renewed the proposer's cap, which allows about one dial at a time.

**Fix.** After 4 s, a node that still lacks over eight witnesses does not begin the cap for a call. Such a call fails after half a second, so every block that is signed stays under its cap.

**Tests.** `a_start_that_lacks_many_witnesses_…` in `crates/signing/tests/signer/starts.rs`.

**Cost.** That node signs 13 s after its restart.
