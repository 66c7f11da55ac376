# N-heart1: a liar's invalid strays took the room for the chain's own supplies

**Who found it.** A tester.

**How it showed.** One validator of four listed 420 small stand-ins, inconsistently encoded, and served only their first k chunks. A node took them and restarted. Every `supply` then got 409.

**The cause.** A restart tells a fetched block from a supplied one by its chunk of parity. None follows from the first k chunks of an invalid root. A block that was fetched only in part could lack one too.

**The fix.** Only exactly the first k chunks pass for a supply. An invalid stray that has just those is saved only within the half of the room that peers may take anyway.

**Test.** `a_liars_invalid_ones_leave_the_chain_its_room_after_a_restart`, in `swarm/tests/inventory.rs`.

**What it cost.** Beyond 200 such blocks, where 100 slots are retained, a refill copies no more of their evidence. The verdict is still given. Evidence under a header that a third list is not affected.
