# C443: in short slots, the blocks of an absence's last 3 s are gaps, and then late

**Who found it.** The tests of the feed.

**The cause.** The feed took for missed only the slots that were no longer live. Short slots stay live for 3 s, though their blocks have passed by, and those were given only 2 s.

**The fix.** Every slot before that of the return counts as missed, also if its header follows within 2 s.

**Test.** `the_blocks_of_an_absence_that_are_still_live_…`.

**What it cost.** A withheld block of those slots holds the feed for 10 s, not 2.
