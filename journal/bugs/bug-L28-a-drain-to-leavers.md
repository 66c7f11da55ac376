# L28: a node that lacks a set drains to validators that have left

**Who found it.** The test of the operator's procedures.

**How it showed.** A node missed a reload and knew that it was outvoted. Two leavers confirmed its drain, and the block was gone once they stopped.

**The cause.** Neither side of a drain asked whether its set was in force.

**The fix.** Confirmations count only in a set of which the drainer is sure, and are counted again when the set changes. A peer confirms nothing while it may lack a set, nor a term that outlasts its own admission.

**Tests.** `a_node_that_lacks_a_set_hands_nothing_to_those_who_have_left`.

**What it cost.** A drain waits while the node lacks a set, or a peer names another set and no quorum names its own. A first version always needed a quorum, and so stalled with two of five down.
