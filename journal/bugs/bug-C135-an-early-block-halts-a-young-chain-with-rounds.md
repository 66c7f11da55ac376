# C135: an early block and a move cost a young chain with rounds later heights (open)

**Found by** the test of the fix of C133.

**How it showed.** A key published height 2 early, stopped cleanly, and started on a new disk. It refused the first round of height 6, with a leeway of 7.

**Cause.** With rounds, a release names an early block by the height that is a leeway before it. That stops at 0, which covers every height below the leeway.

**Fix.** None. The chain needs a timeout to pass that round.

**Test.** `tests/bugs/moves/a_young_chain_with_rounds_halts_after_an_early_block_and_a_move.py`.

**Cost.** None.
