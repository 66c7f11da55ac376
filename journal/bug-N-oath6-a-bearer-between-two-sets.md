# N-oath6: a link that has one of two later sets passes no pledge to a node that has neither

**Found by** a tester. It is open.

**How it showed.** Of four, two were behind NAT. The rich one of those had two later sets, the two with addresses had the first, and the fourth had neither. After a cut it was ready, and said *missing*.

**Cause.** A node that is outvoted passes its outvoters' pledges only to the links that agree with it. To those that differ it passes only pledges of its own set.

**What is left to try.** In `Agreement::tend_pledges`, give `warn` the links that differ as well. The test below passes with that. It has not been run on real nodes, nor through the simulator's searches.

**Test.** `known_issue_n_oath6_…`, in `swarm/tests/rosters.rs`.
