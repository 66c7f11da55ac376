# N-again7: on a site that is cut off, a replay runs down a joiner's or a follower's leases

**Who found it.** A tester. `1192605` has it too. It is what is left of N-keep2.

**How it showed.** One validator of four was cut off together with a joiner, or with its follower, and their chains were told over a retention of old
heights. The joiner or follower deleted a confirmed supply, though the chain had not moved. The validator kept its own.

**The cause.** A node outside the set takes its links for a sample (`Sync::weigh_links`), and once the dead ones have closed, one of one is most.
And `Swarm::tend_followers` says "sure" while the node has caught up, which a cut never undoes.

**It is open.** No mend has been tried. A joiner could weigh by stake in a mesh, and an upstream could say when its own frontier is not backed.

**Tests.** `known_issue_n_again7_…`, one for each half, in `swarm/tests/debts.rs`.
