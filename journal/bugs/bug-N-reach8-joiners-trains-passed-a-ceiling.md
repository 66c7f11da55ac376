# N-reach8: the trains of a coming set's joiners passed a ceiling

**Who found it.** A tester, in the fix of [N-hist15](bug-N-hist15-trains-could-not-raise-an-estimate.md), which caused it.

**How it showed.** Two validators were in the current set, and twelve in the next. One with `max_down_mbps = 10` received up to 20 Mbit in a second, with no block at all.

**The cause.** It divided its ceiling by the others of the current set, and gave that part to every link.

**The fix.** It divides by the other keys of all the sets that it holds, and tells its links again when a new set makes the parts smaller.

**Test.** `the_joiners_of_a_coming_set_have_their_parts_of_that_ceiling_too`, in `swarm/tests/rates.rs`.

**What it cost.** Beside leavers or joiners, the trains of a small set are slower than its members could take.
