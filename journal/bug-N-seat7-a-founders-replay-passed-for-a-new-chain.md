# N-seat7: a founder's replay passed for a new chain (mended, but for the longest replays)

**Who found it.** A tester, in the mend of [N-oath5](bug-N-oath5-a-coming-set-stops-the-leases.md).

**How it showed.** A founder that had left replayed its chain from an empty disk, and deleted a supplied block while the chain stood still. Its key had a stale `key.unused`, or its chain published each old block again.

**The cause.** Either was taken to show that no later set could have begun.

**The fix.** They now count only against a set that is over 100 retentions ahead. That is where a later block stops showing a replay too.

**Test.** `neither_a_key_that_passes_for_new_nor_old_blocks_…`, in `swarm/tests/debts.rs`.

**What it cost.** N-oath5 is back for the last 100 retentions before a set whose members are not running.

**What is left.** A longer replay with either sign is still counted, so the block stays for a retention's time and no more. Such a node sees just what one sees that plans a far set.
That is plain use, and it would refuse supplies for as long as the set is away. Test: `known_issue_n_seat7_…`.
