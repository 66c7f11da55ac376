# N-carry3: a follower's errands pushed each other out

**Who found it.** A tester, in the fix of N-fetch25.

**How it showed.** Among 100 validators, a follower asked for 48 small blocks of which its upstream had no header. Three came, and then none.

**The cause.** A follower may begin four errands a second, and the questions of 1.3 were paid for. Once its eight places were full, each new errand pushed out the oldest, which was the one being asked about.

**The fix.** Only an errand that has had all its answers makes way. Otherwise the new one is dropped, and its asker asks again. An errand that has a lead lets the others ask first, for 3 s.

**Test.** `a_followers_errands_do_not_push_each_other_out`.

**What it cost.** None.
