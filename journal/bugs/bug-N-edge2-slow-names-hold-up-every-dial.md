# N-edge2: validators whose names are slow hold up every dial

**How it showed.** With 12 of 36 names unanswered, a restarted node was ready after 5 to 11 s in place of 2.3 to 3.5. A validator chooses its own name server,
so a few hundred could keep a restarted node from finding anybody for minutes.

**Cause.** Four threads served one queue of lookups, which cannot be cancelled.

**Fix.** Each lookup has a thread of its own, up to 512. A name that was slow last time gets one only while fewer than 64 are under way. Otherwise its dial goes on with the last answer.
A changed answer also no longer makes the network thread parse every address of every epoch again.

**Test.** `driver::addresses::tests::names_that_hang_do_not_hold_up_the_lookup_of_another`. The run with 36 validators was not repeated.

**Cost.** A thread is started for each dial by name, and hung lookups may hold up to 512 threads and descriptors.
