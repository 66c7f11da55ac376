# N-tool7: after the limit was lowered, a rolling restart with empty directories lost the current slot's block

**Who found it.** A tester.

**How it showed.** The chain stood in the slot of its last certified block, and `max_block_bytes` was lowered below its size. Each emptied node was ready without it.

**The cause.** A listed block of a slot that is not over is fetched under a stand-in, and none of those was taken over the limit, whoever listed it. Supplied blocks were lost in the same way.

**The fix.** One is taken if over a third list its root, under any header, since one of them is honest.

**Test.** `so_do_the_current_slots_and_those_that_were_supplied`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing. A block over the limit that a third at most hold is still not taken: liars could list any.
