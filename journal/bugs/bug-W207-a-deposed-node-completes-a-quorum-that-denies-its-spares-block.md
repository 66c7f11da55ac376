# W207: a deposed node completes a quorum that denies its spare's block (open)

**Found by** the test of the late fixes.

**How it showed.** A validator with 40% of the stake was cut off with one that has 28%. Its spare took over on the other side, and signed a receipt that certified a block. Both nodes of the first side said 404 of the header, and listed the slot as empty.

**Cause.** A node's lists count with its whole stake though its grants have lapsed and its twin is silent. So one key counts on both sides, as in W197 and W206.

**Test.** `tests/bugs/mends/a_deposed_node_completes_a_quorum_that_denies_its_spares_block.py`.
