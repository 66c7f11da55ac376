# C138: an emptied node that gets the next set first refuses the set in force (open)

**Found by** the test of clients and connectors.

**How it showed.** A client repeated the announcement of the next set while a disk was replaced. The chain then gave the retained sets, oldest first, and all got 409 `epoch_order`. The node stayed outvoted. It took the same calls a few seconds later.

**Cause.** `Driver::set_validators` takes a set out of order only on its peers' word, and refuses for good before it has heard any. It does not if the set before them, such as the roster's, names its last slot.

**Script.** `tests/bugs/adapters/an_emptied_node_that_gets_the_next_set_first_refuses_the_set_in_force.py`
