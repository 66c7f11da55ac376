# K30: a new disk did not ask the keepers of earlier sets

**Found by** the test of the core.

**How it showed.** A validator lost its disk. Its keepers left, and three sets began while it was down. It was ready without its supply, though the leavers had the record and a copy.

**Cause.** A round read records only from the keepers of the last three sets.

**Fix.** With more sets than that, it reads them from every validator whose blocks it reads. An emptied disk in a large set also asks up to 128 keepers of earlier sets.

**Test.** `test_a_new_disk_gets_its_supply_back_from_earlier_keepers`, and `a_new_disk_asks_the_keepers_of_the_sets_…` with sets of over 128.

**Cost.** One more question to each such peer, and up to 128 more dials after a wipe.

**What is left.** Among 1,000 validators, those that are asked miss all 32 keepers of a still earlier set about once in 3,000 times, by arithmetic.
