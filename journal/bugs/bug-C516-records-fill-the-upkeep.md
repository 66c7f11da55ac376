# C516: with very frequent sets, repair fills a proposer's upkeep and nodes stay unready (open)

**Found by** the record of all roles, on real processes.

**How it showed.** Five of seven validators were in each set, which lasted 1.6 s. The chain passed its slots of 6 s in 0.4 s, so ten minutes of blocks were retained. After ten minutes of two faults at a time, nodes said `no_quorum` or `reading_lists` through calm spells of 44 s, in three runs of three. With clean restarts alone they recovered. So did 2fc3de4f under the same faults, in one run; it keeps no such records, and denied hundreds of confirmed blocks.

**Cause.** Each validator proposes every 2 s, so it is always under its cap, and has 21 to 50 kB a second for upkeep. A build that counts messages showed 13 to 18 kB a second with no fault. Repair's messages then grew from 4 to over 20 kB a second.
In the first three minutes most of that was `Pins`, and then pages of lists. A node has a record for each block of a set that it has left, and a new keeper or a restart has it send them all again. One node refused 1,903 handshakes as unaffordable.

**Not fixed,** and nothing was tried. Records could be reconciled as lists are, or leave a reserve for lists and handshakes.

**Test.** `test_nodes_are_ready_again_on_a_chain_with_frequent_sets`, which takes 14 minutes.
