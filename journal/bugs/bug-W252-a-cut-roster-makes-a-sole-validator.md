# W252: a roster that was cut after the node's own entry made it a sole validator

**Who found it.** The test of disks.

**How it showed.** With a typed roster that ended after its own entry, an empty node was ready, and signed in the others' turns.

**The cause.** Without its end mark the file equals a true roster of one. The node admitted no peer, so none could outvote it.

**The fix.** The validators that were cut off dial the node at least every 5 s. A node that is alone in a roster with no end mark, and has no block, is unready and signs nothing until no unknown validator has dialled for 7 s.
Refusing such a file was simpler. But every script that rewrites TOML drops the mark, and the manual allows that, so true sole validators would no longer start.

**Tests.** `tests/regressions/sets/test_cut_roster.py`.

**What it cost.** A true sole validator with no mark and no block is ready 7 s later. A stranger that knows the chain's name can prolong that until the mark is added. A cut roster still passes if all the others are down for those 7 s, or if it keeps other entries that have a third of its stake at most.
