# N-hub7: a validator with two thirds of the stake said expired on its own word

**Who found it.** A tester.

**How it showed.** Cut off from everybody, it called the current slot's block expired. It had deleted the same bytes long before.

**The cause.** Its own stake was enough to have signed any certificate, but a block needs none to be retained. In a large network, one link of one was enough too.

**The fix.** Some peer must have answered, unless the node is alone in its set. A member of a large set needs 16.

**Tests.** `a_node_with_most_of_the_stake_must_hear_somebody_before_it_says_expired`, in `swarm/tests/debts.rs`.

**What it cost.** Such a node says "ask again" while it is cut off.

The random history 92118 is what no rule can mend. That node was alone in the last set that its chain had given it, though the chain had gone on to another, and it was cut off.
It saw just what the only validator of a chain sees: the same set, the same slots, and no packet. That one must say *expired* of a block that it once had, and this one must not.
"Ask again" for both would leave every chain of one validator without that answer for good. So a chain must give a node each set, also one that leaves it out.
`known_issue_n_hub7_…` shows that.

**What was tried.** A lone validator said *expired* only while it had a signed block of a retained slot. That mends the test. But the only validator of a chain that had published nothing for a retention then said "ask again" for good.
And one that has just been replaced has such blocks, so it would still be wrong. It was left out.
