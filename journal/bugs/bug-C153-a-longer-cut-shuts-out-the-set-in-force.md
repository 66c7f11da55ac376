# C153: after a longer cut, an emptied node still refuses the set in force

**Found by** the test of surveys.

**How it showed.** A node started on a new disk with its peers out of reach for 15 s. It got the next validator set first, and refused the earlier ones with 409 `epoch_order`. It was outvoted when the cut ended, and took the same calls then.

**Cause.** The fix of [C138](bug-C138-the-next-set-shuts-out-the-set-in-force.md) waits 5 s for the peers' word, and then refuses for good even if it has heard none.

**Fix.** A validator that has heard no peer says "ask again".

**Tests.** Its script, and `a_new_disk_that_gets_the_next_set_first_takes_the_one_in_force`.

**Cost.** Such a node cannot tell its chain that a set really is out of order.
