# S511: a voter whose chain lags ends its gap too early (open)

**Found by** the last test of hosts and clocks, on real processes.

**How it showed.** With told slots, a spare took over while its chain was at slot 4 and its twin had voted in slot 22. The proposer of that slot then lost its whole host, and signed it again with the spare's vote. No peer in reach had seen the first block.

**Cause.** A gap ends at a slot that is counted from the voter's own. Its peers' slots stop that only if enough of them answer to show that it is behind.

**Not fixed,** and nothing was tried. The gap could open again when the voter's slot leaps, or end no earlier than the slot of any peer that answers. The second lets one liar prolong it.

**Test.** `tests/run --bug S511`. `tests/bugs/originals/hosts` has it with a failover and with a wiped voter.
