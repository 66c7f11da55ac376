# L83: a supply that no keeper had recorded was lost with its disk

**Found by** the known issues, as `cut_supply`.

**How it showed.** A validator was cut off, confirmed a supply and lost its disk. It was then ready without the block, which another node had.

**Cause.** A validator with two thirds of the stake, or with no keeper since its start, needed no record. Nor did a follower.

**Fix.** All refuse the supply after 5 s. A set's only validator has no keeper to wait for.

**Test.** `test_a_supply_in_a_cut_is_refused_or_outlasts_a_wipe` and `neither_a_quorum_nor_a_node_that_has_had_no_peer_…`.

**Cost.** Availability. A validator with 70% of the stake confirms no supply while all others are offline, though one keeper is enough. A node that runs alone in a larger set confirms none either, which three tests of whole nodes had relied on.
