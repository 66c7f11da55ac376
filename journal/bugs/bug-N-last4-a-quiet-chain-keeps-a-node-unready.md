# N-last4: a restarted node was not ready if the last block expired during its survey

**Who found it.** A tester. `1192605` has no survey.

**How it showed.** On a chain with no block for a whole retention, a restarted node stayed refilling, with nothing to fetch, until somebody published.

**The cause.** The first answers had blocks, and settled some cells. Then all peers were blank, so none was asked again. But blank peers ended
a survey only if no cell was settled.

**The fix.** When nobody is left to ask, blank peers also end the survey if every peer that settled a cell is blank by now. It costs nothing.

**Test.** `a_survey_ends_though_the_last_block_expires_meanwhile`, in `swarm/tests/refill.rs`.
