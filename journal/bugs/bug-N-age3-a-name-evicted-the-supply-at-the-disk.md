# N-age3: on a slow disk, each small request evicted the supply that was being saved

**Found by** a tester who attacked the fix of N-use6.

**How it showed.** With eight largest supplies waiting for the disk, and a proposer named in each height, 1 of 12 was confirmed in 44 s.

**Cause.** Requests other than supplies still took the memory of the oldest body.

**Fix.** Of the supplies that wait, they take the newest one's.

**Test.** `a_request_that_needs_the_memory_of_a_supply_spares_the_one_at_the_disk` in `crates/node/tests/nodes/overload.rs`.

**Cost.** None.
