# C146: a crash costs turns that no witness shows (open)

**Found by** the measurements of `bench/restarts.py`.

**How it showed.** By the clock, a proposer lost three turns of one second if it crashed while a peer was down, or lost its disk. With a quorum it was to refuse only the slots that they show.

**Cause.** A start gives up the slots that an earlier process could have signed.

**Why it is open.** It sees the same if its last block reached only the absent peer and its disk is a snapshot, or if that block reached nobody yet and its disk is gone. Keeping the turn is a second signature there.

**Test.** `known_issue_crashed_turn_…` in `crates/signing/tests/signer/moves.rs`.
