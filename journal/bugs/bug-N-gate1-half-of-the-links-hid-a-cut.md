# N-gate1: a validator behind NAT that kept half of its links did not see a cut

**Who found it.** A tester, in the mend of [N-reach2](bug-N-reach2-a-cut-behind-nat.md).

**How it showed.** Three of seven validators had no address. One was cut off together with two that had, and gave 404 for the certified headers of that time.
It restarted soon after, and its follower then lacked a third of the rounds for good.

**The cause.** It cannot tell on which side the others behind NAT are, so it did not count them. The two that it missed were too few.

**The fix.** Its links can tell. If it lacks any link, it is also cut off while the last two that answered its Sync said in their Tip that they were not backed.
By the clock there was no Tip, so a node that is cut off now sends an empty one to peers behind NAT.
Counting all those behind NAT as lacked would have brought 503 whenever one validator was down.

**Test.** `nor_does_one_behind_nat_whose_links_are_cut_off`, in `swarm/tests/debts.rs`.

**What it cost.** While a validator with an address is down and chains replay or [lag](bug-N-lock8-lagging-links-pass-for-a-cut.md), `/header` of an unknown root gives 503 behind NAT. Links of an earlier release tell of no cut.
