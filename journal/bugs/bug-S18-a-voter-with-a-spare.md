# S18: another validator's spare let both twins sign

**Found by** the test of clients' records.

**How it showed.** Two of four validators had spares. A partition parted both pairs, and two blocks of one slot were certified.

**Cause.** The other validator voted on each side.

**Fix.** A process with a twin votes only while it hears most of its own voters, or its twin stands by. It moves a grant only if it has heard them since the claim. A spare votes only once it has taken over.

**Tests.** `a_validator_with_a_spare_does_not_vote_…` in `crates/signing/tests/signer/spares.rs`.

**Cost.** In that partition neither side signs, but only for 45 s. Each side looks like a failover with one validator down, which [must end](bug-C101-spares-waited-for-each-other.md). So the bug is open for longer partitions: `known_issue_s18_…`.
