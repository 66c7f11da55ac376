# O3: the space of one proposer

**Found by** the test of the operator's tools.

**How it showed.** The doctor asked for too little disk.

**Cause.** It left out `proposers_per_slot`.

**Fix.** It multiplies by the most proposers of any set.

**Test.** `mistakes::the_doctor_counts_the_space_of_every_proposer`.

**Cost.** None.
