# W253: a publish that was refused with `catching_up` had no `reason`

**Who found it.** The record of clients under faults.

**How it showed.** A node that was behind refused a publish with no `reason`, and advised starting more peers.

**The cause.** `PublishError::CatchingUp` carries no cause, and the API passed it on as it was.

**The fix.** One layer of the API gives each such answer the reason for which the node is not ready. The handle's error is unchanged, since callers match on it.

**Tests.** `tests/regressions/api/test_reasons.py`.

**What it cost.** One more call to the network thread for each such refusal.
