# C87: a restarted node could not drain with two of five down

**Who found it.** The test of drains.

**How it showed.** Two peers took its only block over, and `swell drain` still timed out. At 2e02cc78 it took 4 s.

**Cause.** A drain waited for the start's round of lists, which had come to need a quorum.

**Fix.** With no quorum in reach, it makes do with the lists of as much stake as must confirm a block. Further lists could only show blocks that this disk lacks, and a wipe cannot lose those.

**Tests.** `a_restarted_node_drains_to_a_third_of_the_stake_with_no_quorum_up`, `an_emptied_node_that_reads_under_a_third_…`.

**Cost.** None.
