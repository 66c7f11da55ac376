# K3: keepers acknowledge a pin that they have not written, and deny one that they cannot read

**Who found it.** The test of the store, and that of leads from a review.

**How it showed.** After a kill of all nodes, or a failed read at the keepers, a wiped node was ready without its supplies.

**The cause.** A keeper answered before it wrote, and did not know that its file was unread. Its owner was also ready after 10 s of the keepers' silence.

**The fix.** PinsKept follows the sync. A list of pins does not end while a file is unread. After those 10 s, an owner is ready only if over a third of its keepers have the record, or some that form a quorum with it.

**Tests.** `a_node_is_not_ready_until_keepers_have_its_records_on_their_disks`, `a_keeper_that_cannot_read_its_records_does_not_say_that_it_has_none`, `one_full_disk_among_three_keeps_no_other_node_unready`.

**What it cost.** A supply waits for one sync at its keepers. Of two equal validators, one with a full disk keeps the other unready after a supply.
