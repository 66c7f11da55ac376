# N-oath5: a coming set that has not started stops the leases (open)

**Who found it.** A tester, in the mend of N-vow8.

**How it showed.** A chain's only validator had a set of four planned for slot 1,000,000, whose other members were not running. It kept 4,096 supplied blocks, thirty times the usual, and then refused more with 409.

**The cause.** It counts no height while a later set could have gone on without it, and it has no link to that set.

**The fix.** None yet. Undoing [N-vow8](bug-N-vow8-a-founder-backed-its-own-replay.md) would bring lost data back, and the debt wins.
A founder that replays from an empty disk is told the same slots, has the same sets, and reaches nobody either. Only its directory differs.
So a mark on the disk that the directory has been this key's from its first start would mend it. That has not been tried.

**Tests.** `known_issue_n_oath5_…`, in `swarm/tests/debts.rs`.

**What it cost.** Disk and refused supplies, until enough of the joiners run.
