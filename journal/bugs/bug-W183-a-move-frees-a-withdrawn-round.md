# W183: a clean move frees a round whose stream was withdrawn (open)

**Found by** the test of the fixes of C124 and W166.

**How it showed.** A key began a stream for the next round, and published the next height's block. After a clean stop, its new disk signed that round, which readers had seen withdrawn. The fix of C124 caused this.

**Cause.** A release goes by the highest slot that was used. If that is of a later height, `taken::signed` can leave the next round free. It takes a leeway of three or more.

**Fix.** None. The release must also name the last round that was used in the present height.

**Test.** `tests/bugs/moves/a_clean_move_frees_a_round_whose_stream_was_withdrawn.py`.

**Cost.** None.
