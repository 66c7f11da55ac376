# N-back2: a running validator behind NAT never got back what only another such one held

**Who found it.** A tester.

**How it showed.** Its directory was deleted under it. It was ready with 20 blocks unobtainable, though the other holder was up.

**The cause.** Only the strays of [a list from behind NAT](bug-N-mend7-two-holders-behind-nat.md) were sought through carriers.

**The fix.** That case is deleted. A node that cannot link to some validator with no address requests any gap that its links cannot fill, while it refills or if it has lost that block (`recovery/afar.rs`). Four take turns of 6 s.

**Test.** `so_it_does_if_it_loses_them_while_it_runs`, in `swarm/tests/errands.rs`.

**What it cost.** Such a node is ready up to 30 s later if there are blocks that nobody has, and its peers' chains hear that they are wanted.
