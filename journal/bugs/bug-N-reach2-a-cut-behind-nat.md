# N-reach2: a validator behind NAT did not see that it was cut off

**Who found it.** A tester, in the mend of [N-port1](bug-N-port1-two-that-are-cut-off-together.md).

**How it showed.** Four of seven validators had no address. One was cut off together with one that had, and gave 404 for the certified headers of that time.

**The cause.** Only the two others with addresses counted as lacked, and they held under a third of the stake.

**The fix.** Behind NAT it is also cut off while it lacks over half of the stake that it can link to.

**Test.** `nor_does_one_that_is_cut_off_together_with_others`, in `swarm/tests/debts.rs`.

**What it cost.** Such a validator's `/header` of an unknown root gives 503 while most of those with addresses are down.
