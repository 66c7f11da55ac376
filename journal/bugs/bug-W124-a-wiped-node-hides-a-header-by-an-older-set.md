# W124: a wiped node hides a header by an older set

**Found by** the test of the record.

**How it showed.** A fast chain gave its wiped node the sets of the last 100 slots. The node held a block of 20 s before, and denied its header.

**Cause.** It took an older set for that slot's, so the signer seemed to be out of turn.

**Fix.** Where peers name a past set that the node lacks, its own schedule says nothing. The header then counts if over a third of the stake lists it.

**Tests.** `a_wiped_node_judges_no_header_by_an_older_set_than_one_that_the_chain_has_outrun`.

**Cost.** None.
