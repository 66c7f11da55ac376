# W159: a repeated publish was out of turn on a new disk

**Found by** the test of clients.

**How it showed.** A client repeated a publish across a replaced disk, and got 403 `out_of_turn` and then 409 `wrong_time`.

**Cause.** `may_publish` judged by the slot that the node had guessed.

**Fix.** With told slots, a later slot gives `catching_up` until the node has caught up and has its evidence.

**Test.** `a_node_that_has_heard_nobody_…` in `crates/protocol/tests`.

**Cost.** None.
