# W56: `/custody` named a slot that the disk did not keep, or slot 0

**Who found it.** The tests of the disk and of the record of requests.

**How it showed.** On a full disk it named slot 117 for chunks that went in slot 118. After a kill it named slot 0 for a supply of slot 5,000.

**Cause.** The current slot stood in for that of a pin which was saved with none.

**Fix.** It names the ledger's slot, or else the earliest that the pin can get.

**Tests.** `custody_names_the_slot_by_which_a_pin_is_deleted_…`, `custody_names_the_slot_of_a_supply_that_a_restart_has_left_undated`.

**Cost.** None.
