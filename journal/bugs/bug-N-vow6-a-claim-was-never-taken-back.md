# N-vow6: a peer's mistaken set stopped a certificate long after it was put right

**Found by** a tester. It came with the fix for [N-mend5](bug-N-mend5-an-old-signer-of-an-ended-set.md).

**How it showed.** One of five was given a wrong set, and was then wiped. All agreed again, but the last block of the set was never certified by signers of `1192605` that had gone on to the next.

**Cause.** A peer's word of a set that the proposer lacked was never taken back.

**Fix.** It goes when that peer lists other sets for those slots.

**Test.** `but_not_its_peers_listing_the_proposers_own_set_…`, in `swarm/tests/names.rs`.

**Cost.** None.

**What is left.** A liar never takes it back, and nor does a mistaken peer that stays away. The proposer then sees just what it did in N-mend5 and [N-vow7](bug-N-vow7-a-collected-receipt-with-no-name.md), where the certificate was false.
So it makes none, if it needs signers that name no set. That ends with the upgrade. Test: `known_issue_n_vow6_…`.
