# N-back3: after a region was put right, an emptied node was outvoted for good

**Who found it.** A tester, in the fix of [N-tool5](bug-N-tool5-a-corrected-region-outvoted-the-node.md).

**How it showed.** A region was corrected in the roster, and all restarted together and were ready. One that later started with an empty directory was never ready, and lost every turn.

**The cause.** That fix had a node keep its disk's set if the roster's would deal other lanes. An emptied node or a joiner has only the roster's.

**The fix.** It was undone, so the roster's set replaces the disk's again. N-tool5 shows at once, at one node, and ends when the old file is put back. This showed only after a disk was lost, and the file was the same as everybody's.

**Test.** `a_node_with_its_disk_goes_by_the_lanes_that_an_emptied_one_has_from_the_same_roster`.

**What it cost.** N-tool5 is open again.
