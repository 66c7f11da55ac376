# W199: a repeated publish of the last round is out of turn on a new disk (open)

**Found by** the test of clients and connectors.

**How it showed.** The chain had gone on by one height. A client repeated the publish of a certified block across a replaced disk, and got 403 `out_of_turn`. A moment later the same call succeeded. A kill before the header was saved did the same.

**Cause.** The fix of W159 covers only slots after the node's own. For a retained one, `may_publish` gives `OutOfTurn` before it looks whether peers may yet show the block.

**Script.** `tests/bugs/adapters/a_repeated_publish_of_the_last_round_is_out_of_turn_on_a_new_disk.py`
