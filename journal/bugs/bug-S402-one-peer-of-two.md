# S402: a second host signs with one emptied peer of two

**Found by** the test of new hosts.

**How it showed.** Among three, a partition left the first host with one peer. A second host had the other, whose disk was new. Both signed every slot.

**Cause.** The key and one peer are two thirds, and two such quorums share nobody.

**Fix.** A disk that has never had its key needs more than one peer's grant, if the rest are over 30% by number and by stake. A chain that tells its first slot is exempt.

**Test.** `test_a_second_host_and_one_peer_of_two_…` and `among_three_twins_…`.

**Cost.** Two of three cannot begin a network by the clock without `swell promote`.
