# N-oath6: a link that had one of two later sets passed no pledge to a node that had neither

**Found by** a tester.

**How it showed.** Of four, two were behind NAT. The rich one of those had two later sets, the two with addresses had the first, and the fourth had neither. After a cut it was ready, and said *missing*.

**Cause.** A node that was outvoted passed its outvoters' pledges only to the links that agreed with it. To those that differed it passed only pledges of its own set.

**Fix.** It passes them to all its links. One that has that set ignores them.

**Test.** `an_outvoted_link_passes_the_pledge_on_to_one_that_lacks_its_own_set_too`, in `swarm/tests/rosters.rs`.

**Cost.** Up to 28 pledges for each link that differs, once each time that a node is outvoted.
