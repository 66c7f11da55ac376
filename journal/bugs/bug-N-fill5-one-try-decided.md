# N-fill5: a restart of the holder behind NAT ended another such one's refill

**Who found it.** A tester, in the attack on the fix of [N-back2](bug-N-back2-lost-blocks-were-not-sought-behind-nat.md), which brought it.

**How it showed.** The holder was away for 12 s. The emptied node was ready with 4 of 12 blocks, 20 s after it was back, and the next wipe lost the rest.

**The cause.** A block that had failed its turn had the next only after the node's 30 s of patience were over.

**The fix.** Turns follow each other while there is patience. When a block comes, all the others count as untried, and are waited for again.

**Test.** `so_it_does_if_that_one_is_away_for_a_restart_meanwhile`, in `swarm/tests/errands.rs`.

**What it cost.** Four requests stand for those 30 s. A holder that is away for longer is not waited for, and its blocks come in the background.
