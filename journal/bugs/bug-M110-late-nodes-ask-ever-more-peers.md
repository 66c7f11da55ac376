# M110: a large set stayed down after a shortage of CPU

**Who found it.** The run of 1,000 validators on separate machines, and then the test of short CPU among 136.

**How it showed.** After 8 s on two cores of nine, every later block was late, and 30 to 40% of all pairs never came.

**The cause.** Each repair took silence for a failed peer, and asked more peers. Honest providers were charged with withholding. Idle nodes did the same to starved peers.

**The fix.** [One budget for all repair](../one-budget-for-repair.md), which binds while packets queue for a CPU.

**Tests.** `shortages::starved_validators_get_every_block_…` in the simulator, which loses blocks without the budget, and `repair/tests.rs`.

**Cost.** A host that is always behind takes longer to get round liars, to be ready after a stall, and to find a block that only a stranger has.

Without the budget, the simulated set of `a_set_is_on_time_…` breaks that test's bounds on refusals and on the slowest block, but still recovers. Only real nodes have shown the lasting collapse beside its cure.
