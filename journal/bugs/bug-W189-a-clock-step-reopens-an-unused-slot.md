# W189: a clock that steps back lets a proposer use a slot that it called unused (open)

**Found by** the fourth test of the record.

**How it showed.** A reader was told *abandoned*. The wall clock of the proposer then stepped back by two slots, and the same process had a block certified in that slot.

**Cause.** `Parts::give_word` goes by the current slot, and signing never looks at the words that were given. This is W170 without a restart.

**Test.** `tests/bugs/ledgers/a_clock_that_steps_back_lets_a_proposer_use_a_slot_that_it_called_unused.py`, which is expected to fail.
