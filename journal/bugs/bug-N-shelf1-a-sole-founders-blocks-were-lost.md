# N-shelf1: on a chain that had only grown, emptied joiners left a founder's blocks to the founders

**Who found it.** A tester, in the attack on the fix of [N-desk5](bug-N-desk5-a-refill-by-the-wrong-sets-lanes.md), which had left it.

**How it showed.** A chain began with one validator and grew to four. Those were emptied in turn, and not given the set of the last blocks. The founder's certified blocks were lost with its disk.

**The cause.** The node trusted the genesis set because all of that held the block. It had no lane there, and fetched nothing.

**The fix.** A validator that a past set leaves out fetches the block whole, unless over two thirds of the current set hold it too, and nobody outside the past one.

**Test.** `or_of_an_earlier_set_that_has_only_grown_since`, in `swarm/tests/inventory.rs`.

**What it cost.** Where a small set has grown by half or more, a joiner that starts late or is emptied fetches the last set's blocks, unless its key is known to be new.

**What is left.** Otherwise it sees just what a joiner sees, and takes nothing (`known_issue_n_shelf1_…`). The block is not lost, since most validators keep it.
