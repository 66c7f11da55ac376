# L42: a failed read of `slots` ended a supply early

**Who found it.** The review of shared causes.

**How it showed.** A sole validator had reached slot 300, and could not read `slots` at a start. A supply during the replay counted from slot 150.

**Cause.** A failed read meant that the file was absent, and it was then overwritten.

**Fix.** The file is a fault until it is read, and no pin gets a slot meanwhile. It has two copies, so one bad sector still mends itself.

**Tests.** `unread_slots_are_a_fault_…`, `no_pin_gets_a_slot_while_the_record_of_the_highest_slot_is_unread`.

**Cost.** One page.
