# N-run12: a second upgrade met a stale set

**Who found it.** A tester.

**How it showed.** After an upgrade the validators went back to `1192605`, corrected an epoch there, and were upgraded again. None was ready or signed, as in [N-sets1](bug-N-sets1-an-upgrade-met-a-stale-set.md).

**The cause.** `sets.merged` had stayed from the first upgrade.

**The fix.** It counts only while no earlier release has made a segment since. `NUMBER.merged` has the last that one had made by then. If that release saved nothing at all, the operator must delete `sets.merged`, which is [N-keep13](bug-N-keep13-an-upgrade-cannot-tell-which-set-was-used.md).

**Test.** `nor_does_it_if_that_release_has_run_again_since_an_upgrade`, in the node's `sequence.rs`.

**What it cost.** One empty file for each upgrade.
