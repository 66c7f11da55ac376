# N-keep12: a clock that was wrong at the start hid its next leap

**Who found it.** A random history (371010).

**How it showed.** A node started a day ahead, and was put right. When all clocks then leapt by 5 s, `/custody` left out blocks that were still owed. They were served.

**The cause.** Whether the clock had leapt was judged by its first reading alone.

**The fix.** It is judged by the earliest slot that any reading gives.

**Tests.** `custody_is_listed_through_a_leap_of_a_clock_that_was_wrong_at_the_start_too`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
