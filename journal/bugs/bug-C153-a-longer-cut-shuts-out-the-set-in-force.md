# C153: after a longer cut, an emptied node still refuses the set in force (open)

**Found by** the test of surveys.

**How it showed.** A node started on a new disk with its peers out of reach for 15 s. It got the next validator set first, and refused the earlier ones with 409 `epoch_order`. It was outvoted when the cut ended, and took the same calls then.

**Cause.** The fix of [C138](bug-C138-the-next-set-shuts-out-the-set-in-force.md) waits 5 s for the peers' word, and then refuses for good even if it has heard none.

**Script.** `tests/bugs/surveys/an_emptied_node_whose_peers_are_seconds_away_refuses_the_set_in_force.py`
