# N-use10: a validator behind NAT was never outvoted by another that it could not reach

**Found by** a tester.

**How it showed.** With stakes of 35, 35, 15 and 15, the first two behind NAT, the first lacked the set in force. It stayed ready, and signed in another's turn.

**Cause.** It heard only the 30% that have addresses, which may all lie. It could never hear the other 35%.

**Fix.** While a link goes by another set, a node asks those of its links that have no address, and agree with it, for a signed *pledge* of their set. It passes them on (`agreement/pledges.rs`).
A pledge counts as its signer's word while that has given none itself, and whoever brought it differs too. So a liar can invent none.

**Test:** `a_validator_behind_nat_is_outvoted_with_the_stake_of_another_that_it_cannot_reach`, in `swarm/tests/rosters.rs`.

**Cost.** Nothing while all agree. Otherwise up to 28 pledges of 96 bytes for each link that differs. Peers of `1192605` neither give them nor pass them on.
