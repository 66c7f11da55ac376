# W153: a raised retention revived deleted headers as missing blocks

**Found by** the test of operators' procedures.

**How it showed.** After the restart, a get of an expired block said *missing*, and the status named it as lost.

**Cause.** The headers that witnesses show a starting node became claims, though nobody had their blocks.

**Fix.** They do so only from the live slots back to the shortest retention. Other headers come from lists, which show that a block is owed.

**Test.** `a_witness_brings_no_deleted_header_back_after_a_raised_retention`.

**Cost.** None.
