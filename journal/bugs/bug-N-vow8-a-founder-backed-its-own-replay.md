# N-vow8: a founder backed its own replay

**Who found it.** A tester, beside the mend of N-keep9.

**How it showed.** A validator with 70% of the first set had left, and replayed the chain from an empty disk. It deleted a supplied block while the chain stood still.

**The cause.** With no links, its own stake in the replayed set backed the frontier. Once that set had expired, it went on counting from there.

**The fix.** Its own stake is enough only if no later set that it has can go on without it. A leaver counts only from a frontier that a later set has backed ([N-oath2](bug-N-oath2-founders-backed-each-others-replay.md)).

**Tests.** `nor_does_a_founders_own_stake_make_its_replay_count`, in `swarm/tests/debts.rs`.

**What it cost.** Such a validator keeps its supplied blocks while it has no link and a larger set is coming.
One that has not been given any later set still counts the heights of its own. It sees what a chain's only validator sees, as in [N-hub7](bug-N-hub7-a-rich-validator-asked-nobody.md).
