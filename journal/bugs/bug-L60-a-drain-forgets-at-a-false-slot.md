# L60: a drain forgot its debts at its peers' false slot

**Who found it.** The test of the fixes of losses.

**How it showed.** Two of four nodes were told slot 5,000, and were then restarted in the right one. A drain that had begun in between stayed safe to wipe, with nothing handed over.

**Cause.** A debt that was over by the peers' slots was dropped for good.

**Fix.** It is only marked, and opens again if those slots fall.

**Tests.** `a_debt_is_open_again_once_the_peers_false_slot_is_put_right`.

**Cost.** None.
