# N-final1: a long pause was taken for a short cut

**Who found it.** A tester, in the mend of [N-reach1](bug-N-reach1-a-restart-made-all-doubt-their-headers.md).

**How it showed.** With slots of 50 ms by the clock, a validator was suspended for 35 s. From 12 s after it woke, it gave 404 for a third of the certified headers of that time.

**The cause.** It took the cut to have begun 10 s before the slot in which it woke, and doubted and asked for no earlier one. If its links seemed sound, it doubted none.

**The fix.** A gap of 5 s between two housekeepings is a cut, and a cut is counted back from the slot of the last housekeeping.

**Test.** `a_pause_of_its_own_is_a_cut_from_the_slot_in_which_it_began`, in `swarm/tests/debts.rs`.

**What it cost.** After such a pause, `/header` of an unknown root gives 503 for two passes over its slots.

**What it left** was [N-end2](bug-N-end2-a-pause-with-told-slots.md).
