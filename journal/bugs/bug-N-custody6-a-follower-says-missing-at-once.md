# N-custody6: a follower raised `missing` as soon as an upstream went

**How it showed.** Scripted. One upstream announced a block and dropped its link. The follower raised `missing` at once, and had the block from another upstream 0.3 s later. A hostile upstream could do that for every block.

**Cause.** The fix of [N-standins2](bug-N-standins2-a-follower-asks-under-a-stale-slot.md) reported a block as soon as no upstream was asked for it.

**Fix.** Such a block is given up as any other is, 15 s after it last gained. 150 wait at most; then the oldest is reported at once.

**Test.** `a_block_is_not_called_missing_because_one_upstream_…` in `follower/tests.rs`.

**Cost.** When all upstreams have gone, `missing` comes 15 s later.

**A second reader** had one upstream announce one block and go, 151 times in under two seconds. That filled the list, and `missing` came at once. A block now waits in it only once (`nor_because_that_upstream_keeps_coming_and_going`).
