# N-ops9: a set with named proposers had the fingerprint of one with turns by stake

**Found by** a tester.

**How it showed.** One node's set lacked `told_proposers`. It was ready, `doctor` said that all peers agreed, and it called certified blocks missing.

**Cause.** The fingerprint has the listed turns, and neither kind lists any.

**Fix.** Rosters ends with a bit for each epoch, which counts if both ends send it. The fingerprint stays, so that earlier releases agree.

**Test.** `named_proposers_are_another_set_than_turns_by_stake_…` in `crates/protocol/src/swarm/tests/rosters.rs`.

**Cost.** Four of the 12 bytes that [W23](bug-W23-other-settings-and-ready.md) adds.
