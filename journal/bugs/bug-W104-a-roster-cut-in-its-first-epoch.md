# W104: a roster that is cut in its first epoch

**Found by** the test of commands.

**How it showed.** A node restarted with a roster that ended after its own entry. It was a set of one, denied certified blocks and signed in others' turns.

**Cause.** The file's set of slot 0 always replaced the disk's.

**Fix.** It is a conflict if the file's last set has the disk's seed and only the first of the disk's validators. An end mark on the first epoch was rejected, since scripts shorten that epoch on purpose.

**Tests.** `a_start_keeps_the_disks_first_epoch_if_the_rosters_is_cut_short`.

**Cost.** To drop the last validators of a first epoch that has run, delete `0.epoch`. On an empty directory the cut file is the same as a true smaller roster. That case was [mended later](../what-a-chain-tells-a-node.md#a-roster-that-is-cut-in-its-first-epoch).
