# C32: a far header hung every node with a computed schedule

**Found by** the test of chains.

**How it showed.** One validator published for slot 10^15. Every other node asked its chain's schedule about that slot on the network thread, and never returned.

**Cause.** The schedule was asked before the slot was looked at: for headers, lists of a slot, replies to searches, and certificates.

**Fix.** `Membership::schedule_of` gives a slot's set only if its schedule may be asked, which for a chain's own code is from the oldest held slot until 10,000 slots ahead. Other slots have no known proposer. The built-in schedules answer for any slot. No schedule is asked after its set's last slot.

**Tests.** `no_peer_or_client_has_a_computed_schedule_asked_about_a_far_slot` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** None.
