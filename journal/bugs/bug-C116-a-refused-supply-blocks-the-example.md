# C116: a refused supply stopped the CometBFT example's events

**Found by** the test of clients and connectors.

**How it showed.** A node died during a supply, and came back on a new disk. Its validator never gave it the sets again, and rejected every block.

**Cause.** The example repeated the supply with no deadline, inside its handler of events. The node refuses supplies until it has its sets, and only a later event brings those.

**Fix.** That supply has a deadline, like every other call of the example.

**Test.** `TestASupplyThatIsRefusedHoldsUpNoLaterEvent`.

**Cost.** None.
