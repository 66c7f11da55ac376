# N-sync1: one ignorant answer lifted a restarted proposer's cap

**How it showed.** Search seed 2000223. A proposer and its one reachable peer lost power just after the publish, and came back with old disks. The proposer then sent 1.6 MB in its 6 s, against a cap of 261 kB.

**The cause.** The limit on a process that may have published ended once it was synced, and one ignorant answer and 3 s were enough for that. The fix for W2 had also made it
enough to hear all of the current set, which here was one peer.

**The fix.** Only enough answers, counted against the largest set, end the limit early. Otherwise it lasts its 6.2 s.

**Test.** `waiting_does_not_show_that_a_node_has_not_published`, and the seed, which is among the wide seeds.

**The cost.** A node that starts near its turn, with one or two of its peers answering, talks and probes slowly for up to 3 s more.

A second reader put the old rule back, and saw the test fail.
