# N-tool6: after the retention was raised, a get of a deleted block never ended

**Who found it.** A tester.

**How it showed.** `retained_slots` went from 100 to 1,000. Ready nodes said `catching_up` of every block that they had deleted before, until the new retention had passed.

**The cause.** Its slot was retained again, so it was not *expired*. And a node never said *missing* of a root that it had deleted.

**The fix.** That second rule guards a verdict, which binds only the process. A root that only an earlier process has deleted, and whose slot is retained, is *missing* like any other.

**Tests.** `a_block_that_was_deleted_before_the_retention_was_raised_is_missing`, in `swarm/tests/debts.rs`.

**What it cost.** A second copy of the remembered roots in memory, 1.5 MB at most.
