# N-again7: on a site that is cut off, a replay runs down a joiner's or a follower's leases

**Who found it.** A tester. `1192605` has it too. It is what is left of N-keep2.

**How it showed.** One validator of four was cut off together with a joiner, or with its follower, and their chains were told over a retention of old
heights. The joiner or follower deleted a confirmed supply, though the chain had not moved. The validator kept its own.

**The cause.** A node outside the set takes its links for a sample (`Sync::weigh_links`), and once the dead ones have closed, one of one is most.
And `Swarm::tend_followers` says "sure" while the node has caught up, which a cut never undoes.

**The fix.** One rule, in `sync/footing.rs`: heights count only on the word of two thirds of the stake, for members and outsiders alike. An outsider makes the links
for that. A large network's sample must have 16 links. A follower counts only while an upstream passes on a validator's backing (`swarm/standing.rs`).
Each word also has the peer's newest block, so a replay of all is seen by a node whose own disk does not show it.

**Tests.** In `swarm/tests/debts.rs`: `a_validator_that_is_cut_off_backs_its_followers_no_longer`, `a_joiner_that_reaches_half_…` and `blocks_that_are_signed_in_a_replay_of_all_…`.

**What it cost.** Supplied blocks stay while over a third of the stake is away. Two optional messages. A follower of `1192605` still takes that upstream at its word.
