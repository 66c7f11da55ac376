# N-last4: a restarted node was not ready if the last block expired during its survey

**Who found it.** A tester. `1192605` has no survey.

**How it showed.** On a chain with no block for a whole retention, a restarted node stayed refilling, with nothing to fetch, until somebody published.

**The cause.** The first answers had blocks, and settled some cells. Then all peers were blank, so none was asked again. But blank peers ended
a survey only if no cell was settled.

**It is open.** No mend has been tried.

**Test.** `known_issue_n_last4_…`, in `swarm/tests/refill.rs`.
