# C517: a relayed setup makes a node doubt a true past set

**Found by** the random history with seed 12, which failed in about one run of three on few cores.

**How it showed.** A node said that its peers had not gone by its set of slot 203, and judged nothing there. The only peer in question had that set.

**Cause,** from the record and the code. The peer had restarted, and its last list of past sets was from before 203. A relayed answer then brought its setup, which began at 209. Together they looked like a history without 203.

**Fix.** Only a setup on a link counts for that, since the past sets come before it there.

**Test.** `only_a_setup_on_a_link_shows_that_its_sender_has_skipped_a_set`.

**Cost.** None.
