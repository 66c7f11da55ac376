# C138: an emptied node that gets the next set first refuses the set in force

**Found by** the test of clients and connectors.

**How it showed.** A client repeated the announcement of the next set while a disk was replaced. The chain then gave the retained sets, oldest first, and all got 409 `epoch_order`. The node stayed outvoted. It took the same calls a few seconds later.

**Cause.** `Driver::set_validators` takes a set out of order only on its peers' word, and refuses for good before it has heard any. It does not if the set before them, such as the roster's, names its last slot.

**Fix.** A node that is not ready waits up to 5 s for its peers' word before it refuses a set as out of order. It did so already for a set with a bad entry.

**Tests.** Its script, and `a_new_disk_that_gets_the_next_set_first_takes_the_one_in_force`.

**Cost.** Such a node takes 5 s to refuse a set that really is out of order.
