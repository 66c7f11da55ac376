# N-oath5: a coming set that had not started stopped the leases (mended for far sets)

**Who found it.** A tester, in the mend of N-vow8.

**How it showed.** A chain's only validator had a set of four planned for slot 1,000,000, whose other members were not running. It kept 4,096 supplied blocks, thirty times the usual, and then refused more with 409.

**The cause.** It counted no height while a later set could have gone on without it, and it had no link to that set. That is what keeps [a founder's replay](bug-N-vow8-a-founder-backed-its-own-replay.md) from deleting blocks.

**The fix.** Sets over 100 retentions ahead are not weighed where something else shows that this is no replay. One sign is that new blocks have kept coming for four retentions, as for N-keep3.
The other is that this is the key's first process and has over a third of the stake, so that the set cannot have ended without it.

**Tests.** `the_first_process_of_a_chains_only_validator_…` and the one after it, in `swarm/tests/debts.rs`.

**What is left.** A nearer set still stops the leases, since [both signs can be false](bug-N-seat7-a-founders-replay-passed-for-a-new-chain.md). Before a far one, any other process keeps supplied blocks for four retentions more, and for good if nothing is published. Tests: `known_issue_n_oath5_…`.
A mark on the disk would carry the second sign over a restart. It was left out: a backup has the mark too, and so has a founder that was down while the chain went on. Both would lose blocks in a replay.
