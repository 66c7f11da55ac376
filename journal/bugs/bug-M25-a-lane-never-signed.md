# M25: validators that keep only their lanes never sign a certificate

**Who found it.** The tests of custody, signing and proposers.

**How it showed.** After downtime or new disks, `two_thirds` could not be gathered with everybody up.

**The cause.** A share needs the first k chunks. Only the proposer's requests made a node fetch them.

**The fix.** Any request for a member's receipt or share of a block that it has missed makes it fetch that block.

**Tests.** `a_node_that_has_only_its_lane_signs_when_asked`.

**What it cost.** Any validator can make a node download, once and as repair, the retained blocks that it has missed.
