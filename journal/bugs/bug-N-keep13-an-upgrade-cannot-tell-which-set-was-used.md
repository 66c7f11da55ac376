# N-keep13: an upgrade cannot tell which of two sets an earlier release went by (open)

**Who found it.** Reading the documents, which had gained it as an exception. It is what is left of [N-sets1](bug-N-sets1-an-upgrade-met-a-stale-set.md), [N-run12](bug-N-run12-a-second-upgrade-met-a-stale-set.md) and [N-ops13](bug-N-ops13-a-stale-list-passed-for-whole.md).

**How it showed.** At the first start after an upgrade, the roster's epoch replaces another that the disk has for the same slot, even if the roster is an old file.
At a second upgrade it is the other way round, if the earlier release saved no block in between: the node names a conflict, and signs nothing until `sets.merged` is deleted.

**The cause.** Those releases let the roster overrule the disk at each start, and wrote nothing of that. Nor does `702784d` mark `aside` as out of date in a directory of `1192605`.

**The fix.** None is possible. A roster that was corrected under the earlier release, and one that was put back just before the upgrade, leave the same files.
Going by the disk was tried, and stopped every node of a network that had corrected an epoch (N-sets1). A release that saved nothing leaves the directory just as if it had not run.

**Tests.** `known_issue_n_keep13_…`, in the node's `sequence.rs`.

**What it cost.** Do not change the roster and the release at the same start.
