# K15: an outvoted leaver confirmed a supply

**Who found it.** The test of the operator's runbooks.

**How it showed.** It was reloaded 80 slots after the others. A block that it took meanwhile was *missing* 40 slots later.

**Cause.** `supply` went by the node's own sets, though peers had named a later one.

**Fix.** That of K14.

**Tests.** `a_validator_that_lacks_the_set_of_its_slot_confirms_no_supply_until_it_has_it`.

**Cost.** That of K14.
