# N-back8: by the clock, an emptied node dropped a later supply of a retained block

**Who found it.** A tester.

**How it showed.** Blocks were supplied 65 slots after their own. After a rolling restart with empty directories they left `/custody` with their first slots, and the next such restart lost them.

**The cause.** The fix of [N-tool3](bug-N-tool3-a-supply-was-rounded-away.md) was for told slots alone. By the clock, the new lease of a block that had just been fetched did for the supply, though it is not listed beyond its slot.

**The fix.** That case is deleted: a proposer's header does for a stand-in only if its slot lasts as long.

**Test.** `by_the_clock_too_a_block_that_has_just_been_saved_does_not_do_for_its_supply`, in `swarm/tests/inventory.rs`.

**What it cost.** An emptied node saves such a block twice, as it had before.
