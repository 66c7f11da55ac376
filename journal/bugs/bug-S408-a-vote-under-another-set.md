# S408: a vote counts although its voter has a later set

**Found by** reading.

**How it showed.** A host that lacked a new set won its slots among the old voters, even those that had the set. Its twin asks the new set's voters.

**Cause.** A claim names no set.

**Fix.** The claimant does not count a voter that has named a set for the slot which it lacks. The old set's voters are not asked in the new set's first slots.

**Test.** `the_vote_of_a_peer_with_a_set_…`.

**Cost.** None while validators agree on their sets.
