# N-use4: a validator behind NAT never deleted a supplied block

**Who found it.** A tester, in the mend of L13.

**How it showed.** With told slots and most of the stake behind NAT, such a node's disk grew without bound.

**The cause.** Heights counted only on the word of its own links, and two validators behind NAT have no link.

**The fix.** A peer says whether its own links back its frontier. A node that nobody can dial goes by over a third of the stake with addresses that says so.
That word is never passed on, so it cannot circulate.

**Tests.** `a_validator_behind_nat_counts_heights_while_those_with_addresses_are_backed`, in `swarm/tests/debts.rs`.

**What it cost.** It counts nothing while those with addresses run `1192605`.
