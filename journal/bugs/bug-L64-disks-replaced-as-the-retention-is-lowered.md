# L64: disks that were replaced as the retention was lowered lost its blocks

**Found by** a reading of the code, and then on real processes.

**How it showed.** Two of four validators moved to empty disks and a lower retention, and were ready. Then the other two did. A certified block was on no disk after 350 of its 1,000 slots.

**Cause.** Only a prolonged claim stated its retention. So a wiped node took a block back for less than it had confirmed, while its peers had yet to change their settings.

**Fix.** Every listed term states its retention. A node keeps a block for as long as an honest peer owes it.

**Test.** `a_disk_that_is_replaced_before_its_peers_lower_the_retention_gets_their_term`.

**Cost.** A lower retention frees no disk until two thirds of the stake have it.
