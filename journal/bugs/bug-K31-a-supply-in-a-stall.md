# K31: a leaver's supply from a stall was missing within its ten minutes

**Found by** the test of the core.

**How it showed.** The chain stood still for two minutes in the first slot without a validator, which then took a supply. Validators stopped admitting it when that supply was 500 s old.

**Cause.** A leaver takes supplies for four more heights, but its set's ten minutes counted from the set's end.

**Fix.** They count from the end of those heights.

**Test.** `test_supply_in_a_stall.py`, which takes eleven minutes, and `a_leaver_is_admitted_for_ten_minutes_…`.

**Cost.** A leaver is admitted for four more heights on a chain that outruns its slots.
