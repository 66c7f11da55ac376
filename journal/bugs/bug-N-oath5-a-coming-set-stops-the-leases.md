# N-oath5: a coming set that has not started stops the leases (open)

**Who found it.** A tester, in the mend of N-vow8.

**How it showed.** A chain's only validator had a set of four planned for slot 1,000,000, whose other members were not running. It kept 4,096 supplied blocks, thirty times the usual, and then refused more with 409.

**The cause.** It counts no height while a later set could have gone on without it, and it has no link to that set. That is what keeps [a founder's replay](bug-N-vow8-a-founder-backed-its-own-replay.md) from deleting blocks.

**What was tried, and undone.** Later sets were not weighed once new blocks had come for four retentions, nor in a key's first process if it had over a third of the stake. The node then kept 131 blocks of 698.
But a replay can show either sign, and [lost data](bug-N-seat7-a-founders-replay-passed-for-a-new-chain.md). Heeding them only before a set over 100 retentions ahead left that loss in longer replays. The debt wins.
A mark on the disk would do no better: a backup has it too, and so has a founder that was down while the chain went on.

**Tests.** `known_issue_n_oath5_…`, in `swarm/tests/debts.rs`.

**What it cost.** Disk and refused supplies, until enough of the joiners run.
