# M19: one bad sector cost a whole block

**Who found it.** A tester.

**How it showed.** A node had all 2k chunks of a block, and one sector went bad while its peers were down. Every get gave 503, though it served all but four of the chunks one by one.

**The cause.** A read fails if any of its chunks is unreadable, and each fetch asked for the doubtful chunks too, in that same read.

**The fix.** Such a read that fails is made again at once, without the doubtful chunks. A sound copy under another slot goes before a doubtful one.

**Test.** `a_read_that_fails_on_one_bad_sector_is_made_again_without_it`.

**What it cost.** A block with a bad sector is read twice, until its chunks have been saved again.
