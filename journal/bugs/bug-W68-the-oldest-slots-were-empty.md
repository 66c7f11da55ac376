# W68: a restarted node lists no block for its oldest slots

**Who found it.** The test of recorded requests.

**How it showed.** A node that came back 102 slots after a block gave an empty list for its slot.

**The cause.** Lists were given for the four spare slots too, whose blocks repair does not take.

**The fix.** A list expires when a get does, by `Keeper::is_slot_expired`.

**Tests.** `a_slot_whose_blocks_repair_no_longer_takes_has_expired`.

**What it cost.** Those four slots have no list.
