# N-hub6, N-run10: with short slots and long paths, a restarted node was never ready

**Who found it.** A tester.

**How it showed.** With slots of 100 ms or less and a round trip of 200 ms, a restarted node stayed refilling, with nothing to fetch, until the blocks stopped.

**The cause.** Any new header of a past slot was taken to show that an answer had been cut short. One came in every round trip, so no answer counted.

**The fix.** Headers of live slots show nothing of the kind.

**Test.** `live_blocks_that_come_a_little_late_do_not_keep_a_survey_from_ending`, in `swarm/tests/refill.rs`.

**What it cost.** Nothing.
