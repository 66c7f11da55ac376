# N-tool10: a validator with two coming addresses was not dialled at the first

**Who found it.** A tester.

**How it showed.** Two future epochs each gave a validator a new address, and it moved to the first before that epoch. A peer behind NAT never reached it, so neither was ready.

**The cause.** `AddressBook::locate` took turns between the address in force and the newest epoch's, and skipped those between.

**The fix.** Dials take the present address and every coming one in turn. For a validator that has left and will come back, the present one is the last that it had.

**Test.** `a_validator_is_dialled_at_its_present_address_and_at_each_coming_one`, in `driver/addresses.rs`.

**What it cost.** The present and the newest address have one dial in three, and not in two. Those between share the third ([N-wake2](bug-N-wake2-past-addresses-came-first.md)).
