# W143: a fast chain's wiped node calls a leaver's supply missing

**Found by** the test of the fixes to sets and clients.

**How it showed.** The node was given the sets of the last 100 slots. It said *missing* of a block that a leaver of an earlier set still served.

**Cause.** It cannot admit that leaver, and a lacked set that is no longer retained stops no denial.

**Fix.** Peers note which of their outrun sets have a validator who is in no later one. A node that lacks such a set calls no root *missing* until it is given that set, or the set's term is over. Its status names the set. Sets without leavers stop nothing, so C69 stays fixed.

**Test.** `a_node_that_lacks_the_outrun_set_of_a_leaver_calls_nothing_missing`.

**Cost.** The message `SetNotes`. Such a node says 503 of unknown roots for up to ten minutes.
