# C69: an emptied node of a fast chain waited for expired sets

**Found by** the test of the fixes to validator sets.

**How it showed.** It was given every set of the retained slots, and still said 503 in place of *missing*.

**Cause.** The fix of W46 also counted the sets that peers hold for their ten minutes.

**Fix.** Only the sets of the retained slots are named and expected.

**Tests.** `tests/bugs/sets/an_emptied_node_of_a_fast_chain_waits_for_expired_sets.py`.

**Cost.** None.
