# N-age9: a node counted itself among those who had no later block

**Who found it.** A tester, in the mend of N-keep3.

**How it showed.** Three validators replayed and signed. Two had a later block, and yet one of those deleted a confirmed supply.

**The cause.** Its own stake and that of the third made two thirds.

**The fix.** Only its peers' stake counts.

**Tests.** `a_nodes_own_stake_does_not_deny_its_own_later_block`, in `swarm/tests/debts.rs`.

**What it cost.** A node with over a third of the stake keeps its supplied blocks until a false slot comes, if it has a signed block of that.
So do all, if the node that has it and those that are down hold over a third.
