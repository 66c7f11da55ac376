# L41: a cut tail with no chunks cost a whole block

**Who found it.** The test of the disk.

**How it showed.** The 8 kB with a pin's renewal were cut off. The next start deleted the intact block, just before the keepers returned the pin.

**Cause.** Deletion began at the first tick.

**Fix.** Nothing that a start finds is deleted until most keepers' lists are read, or a pin from just before the start would have ended. A follower, a sole validator and a node outside the set are their own keepers: they add each supply to their log of records, and a start restores the pin from there.

**Tests.** `a_start_deletes_no_block_before_its_keepers_have_returned_its_pins`, `the_wait_for_keepers_ends_…`, `a_node_with_no_keepers_keeps_a_block_whose_renewal_its_disk_has_lost`.

**Cost.** One more retention of disk at a node that starts with no keepers in reach. One more sync after each supply at a node that is its own keeper.
