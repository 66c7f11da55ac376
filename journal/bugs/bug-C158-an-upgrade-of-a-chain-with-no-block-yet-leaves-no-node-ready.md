# C158: an upgrade of a chain with no block yet leaves no node ready (open)

**Found by** the test of the late fixes.

**How it showed.** Under an earlier release, a chain that tells its slots reached slot 7 with no block. After a clean upgrade of all four nodes none became ready, and slots 7 to 9 were refused. Slot 10 was signed.

**Cause.** `Witness::infer_role` takes each such disk for a spare's. Since the fix of C148, nothing ends that gap but later slots.

**Test.** `tests/bugs/mends/an_upgrade_of_a_chain_with_no_block_yet_leaves_no_node_ready.py`.
