# N-tool5: a region that was put right in the roster outvoted the first node to restart (open)

**Who found it.** A tester.

**How it showed.** A misspelt region was corrected among eight validators, or an address was given to one that had none. The first node to restart was never ready, and lost its turn.

**The cause.** The documents allowed that, and the roster's set replaced the disk's. But the lanes are dealt by regions and by who has an address, so it had another fingerprint than its peers'.

**What failed.** A set that would have another fingerprint was kept from replacing the one that was taken. Rolling restarts then passed, but the network went by a set that no roster had any more,
and any node that was emptied later was outvoted for good ([N-back3](bug-N-back3-a-set-that-no-roster-has.md)). That was undone.

**Open.** Nodes with other lanes cannot work together, so all must change at one slot, which is what a new epoch is for. The node's log, `doctor` and the documents now say to add one, or to restart all together.

**Test.** `known_issue_n_tool5_…`, which is expected to fail.
