# M19: one bad sector cost a whole block

**Who found it.** A tester.

**How it showed.** A node had all 2k chunks of a block, and one sector went bad while its peers were down. Every get gave 503, though it served all but four of the chunks one by one. And a get of a root that was known to be invalid gave 503 while the disk was slow to read the evidence.

**The cause.** A read fails if any of its chunks is unreadable, and each fetch asked for the doubtful chunks too, in that same read. Every get of an invalid root waited for its evidence.

**The fix.** Such a read that fails is made again at once, without the doubtful chunks. A sound copy under another slot goes before a doubtful one.
Over HTTP a known *invalid* is given at once, and only `/evidence` waits for the read. `Node::get` waits 2 s at most, and then gives the verdict alone.

**Tests.** `a_read_that_fails_on_one_bad_sector_is_made_again_without_it` and `invalid_is_given_again_while_a_read_of_the_evidence_hangs`.

**What it cost.** A block with a bad sector is read twice, until its chunks have been saved again.
