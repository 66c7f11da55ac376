# S406: spares that were once active sign again at an upgrade from format 4

**Found by** the test of spares as witnesses.

**How it showed.** Three spares of four started before their twins. One signed the slot that its twin had signed.

**Cause.** Format 4 stores no role, and a spare that was once active has records like any other node.

**Fix.** A disk with no role, and no block of its last two heights, signs its last told slot and the next only once every validator has answered. It still can sign again if all of them are such spares, or if it was active until a slot before the stop.

**Test.** `upgraded_spares_that_were_once_active_…`.

**Cost.** With a validator down at that upgrade, a chain that had passed two slots with no block needs a timeout.
