# N-seat7: a founder's replay passed for a new chain

**Who found it.** A tester, in a mend of [N-oath5](bug-N-oath5-a-coming-set-stops-the-leases.md).

**How it showed.** A founder that had left replayed its chain from an empty disk, and deleted a supplied block while the chain stood still. Its key had a stale `key.unused`, or its chain published each old block again.

**The cause.** That mend took either to show that no later set could have begun.

**The fix.** It was undone.

**Test.** `neither_a_key_that_passes_for_new_nor_old_blocks_…`, in `swarm/tests/debts.rs`.

**What it cost.** N-oath5 is open again.
