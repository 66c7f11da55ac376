# K17: a leaver whose chain lagged confirmed a supply

**Who found it.** The test of the fixes of losses.

**How it showed.** Its chain stood just before the set that left it out. The block counted from its peers' slot, and went missing with half its term left.

**Cause.** The fix of K14 went by the node's own slot.

**Fix.** It goes by the peers' slot, unless the block was published in the node's own live slots.

**Tests.** `a_validator_that_lags_behind_a_set_that_it_lacks_…`.

**Cost.** A lagging validator refuses other unwanted supplies until it has the set.
