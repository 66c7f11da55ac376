# C519: one liar opens every voter's gap at the launch of a large set

**Found by** the scenarios with liars among over 128 validators, in CI.

**How it showed.** The first blocks of `aimed-liars-150`, `lane-eclipse` and `false-congestion` were never signed.

**Cause.** In a large set, a new disk took any peer's word that it had seen blocks as proof that the key had voted before.

**Fix.** There, that word counts only after the chain's first slot. A voter that is wiped within that slot thus has a gap only if a peer names its earlier process.

**Test.** Those scenarios, which failed without it.
