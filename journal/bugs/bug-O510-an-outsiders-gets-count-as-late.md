# O510: a joiner's or leaver's gets count as late deliveries

**Found by** the test of the operator's manual, on real processes.

**How it showed.** `SwellDeliverySlow` fired at a healthy joiner before its set, and at a leaver.

**Cause.** Such a node hears each header and fetches a block only when asked. The time counted from the header.

**Fix.** `delivery_seconds` leaves out the blocks of sets that a validator is not in.

**Test.** `test_a_get_at_a_joiner_is_no_late_delivery`.

**Cost.** None.
