# N-oath2: founders that had left backed each other's replay

**Who found it.** A tester, in the mend of N-vow8.

**How it showed.** Two validators with 70% of the first set had left, and replayed together from empty disks. One deleted a supplied block while the chain stood still.

**The cause.** Later sets were weighed only at a node with no link, and any peer's word let a leaver count on.

**The fix.** A node that a later set leaves out counts nothing unless it and the links that agree have over a third of that set. A leaver counts on only from a frontier that a set without it has backed.

**Tests.** `nor_do_founders_that_replay_together`, in `swarm/tests/debts.rs`.

**What it cost.** A validator that is to be replaced keeps its supplied blocks until enough of the coming set have linked to it, or that begins ([N-oath5](bug-N-oath5-a-coming-set-stops-the-leases.md)).
Of a later set of over 128 one agreeing link will do, since links are a sample of it.
