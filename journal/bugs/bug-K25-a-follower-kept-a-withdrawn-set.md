# K25: a follower with no chain kept a withdrawn set

**Found by** the test of the operator's tools.

**How it showed.** From that epoch's slot on it was `outvoted`, and it took two restarts to mend.

**Cause.** A set from tips counted as one that the node's own chain had given, which peers cannot withdraw. A start did not wait for the upstreams' word on it.

**Fix.** Most of the named upstreams can withdraw such a set. A start that has one waits for them, for 3 s at most.

**Test.** `test_a_follower_with_no_chain_drops_a_withdrawn_epoch`.

**Cost.** A running follower still needs one restart. With most upstreams down, its API opens up to 3 s later.
