# L55: peers confirmed a drain for more slots than they kept the block

**Who found it.** The test of the operator's runbooks.

**How it showed.** A block was supplied under a retention of 1,000, and all nodes restarted with 100. Its holder was drained and wiped. The peers deleted it 100 slots later.

**Cause.** The debt was offered with a slot 900 ahead. Peers took that for a false slot, gave the block the present one, and signed for the offered one.

**Fix.** A term from a longer retention states that, and a peer confirms it only if it really keeps the block so long. It adopts such a term once that fits its retention, or if it has a claim of its own that is nearly as long.

**Tests.** `a_drain_hands_an_earlier_supply_over_only_for_its_whole_term`.

**Cost.** The drain of a sole copy waits until the rest of its term fits the new retention.
