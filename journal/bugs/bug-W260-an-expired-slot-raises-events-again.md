# W260: an expired slot raised its events again if its bytes were published again

**Found by** the record of clients under faults.

**How it showed.** On an idle chain that repeats one block, a node raised `announced` and `available` a second time for dozens of expired slots, once two peers had restarted.

**Cause.** Only a root's tombstone showed that a claim had ended, and a root with later claims has none. So the node copied the header from peers that still owed it.

**Fix.** An entry notes the latest slot whose claim has ended. `Ledger::has_seen_end` reads that and the tombstone.

**Test.** `tests/run --bug W260`, and `an_expired_slot_is_not_announced_again_while_later_slots_have_its_bytes`.

**Cost.** 16 bytes for each root.
