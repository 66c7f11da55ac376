# K7: a recent leaver confirms a supply that nobody can fetch

**Who found it.** The test of the operator's procedures.

**How it showed.** A supply 90 slots after leaving was *missing* 20 slots later, and could not be drained.

**The cause.** The node asked whether validators admit it now, and not whether they will for the whole retention.

**The fix.** It refuses an unwanted supply from the fifth height after its last set. Sets are kept for four spare heights, which cover the earlier ones.

**Tests.** `a_leaver_takes_supplies_only_if_validators_admit_it_for_their_retention`.

**What it cost.** A leaver's chain gets `left_set` a retention sooner.
