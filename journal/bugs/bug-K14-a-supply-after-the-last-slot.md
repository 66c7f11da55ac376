# K14: a validator confirmed a supply after its set's last slot

**Who found it.** The test of the operator's runbooks.

**How it showed.** The next set came 80 slots late, and left it out. Forty slots into the term, no validator admitted it, and the block was *missing*.

**Cause.** `supply` took the newest set for one that lasts.

**Fix.** From the fifth height of a set that it lacks, a validator refuses an unwanted supply with `catching_up`.

**Tests.** `a_validator_that_lacks_the_set_of_its_slot_confirms_no_supply_until_it_has_it`.

**Cost.** A validator that stays refuses too, until it is given the set.
