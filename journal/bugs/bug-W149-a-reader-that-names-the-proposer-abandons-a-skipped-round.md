# W149: a reader that names the proposer abandons a skipped round

**Found by** the second test of custody and verdicts.

**How it showed.** The block was certified later.

**Cause.** `sight_stream` ignores that the slot was never told, if a key is given.

**Fix.** *Abandoned* needs [the proposer's signed word](../a-proposers-word.md) that it has no block. One that has a block never gives it.

**Test.** Its script, and `a_skipped_round_is_missing_to_a_reader_that_names_its_proposer`.

**Cost.** A signature and a check for each empty slot that is read.
