# K16: a lower retention shut out a leaver that still owed a supply

**Who found it.** The test of the fixes of losses.

**How it showed.** It was up and listed the block, and validators called it missing.

**Cause.** Sets admitted their validators for the present retention.

**Fix.** They also do while a claim or a record from a longer one lasts. A record counts only if the keeper had that retention when it came, so a leaver cannot invent one.

**Tests.** `a_leaver_is_admitted_while_it_owes_an_earlier_supply`.

**Cost.** None.
