# N-api7: the Go client gives the same event for an invalid block as for a good one

**Who found it.** A tester.

**How it showed.** Both came as a `verdict` with a root and nothing else.

**The cause.** Its `Event` had no field for `valid`, nor for most others.

**The fix.** It has `Valid` and `Missed`, and `JSON` has all that the node said.

**Tests.** `TestFollowGivesWholeEventsAndSaysWhereSomeMayBeLost`.

**What it cost.** Nothing.
