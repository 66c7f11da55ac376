# L67: a supply counted from a slot that the chain had long left

**Found by** the random histories.

**How it showed.** The chain was in slot 51, and its nodes in slot 1. The block was gone before slot 150.

**Cause.** `supply` took no slot.

**Fix.** `supply_in`, `?slot=` and the clients' calls name one, which is the least slot that the pin can get. The CometBFT example names it before each vote. The Simplex example supplies only from its own archive, and needs none. [A supply that names none](../losses-that-remain.md#a-supply-in-a-slot-that-no-node-was-told) is left.

**Test.** `a_pin_counts_from_the_slot_that_its_supply_names`.

**Cost.** None.
