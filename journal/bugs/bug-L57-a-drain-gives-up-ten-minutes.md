# L57: a drain gave up a supply that was promised for ten minutes

**Who found it.** The test of the operator's runbooks.

**How it showed.** A fast chain restarted with `retained_slots = 100`. Ten seconds later `/custody` lacked an earlier supply, and a drain succeeded without it.

**Cause.** The stored time was kept, but was owed only if the present settings promised a time.

**Fix.** It is owed if the claim's own retention promised it.

**Tests.** `a_supply_that_was_promised_for_ten_minutes_is_owed_for_them`.

**Cost.** Such a drain waits until the rest of the ten minutes fits the new retention.
