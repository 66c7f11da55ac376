# C144: a peer's hung disk keeps a restarted validator from signing (open)

**Found by** the test of the operator's procedures.

**How it showed.** One of four validators was down, and another's syncs never returned. A third was restarted cleanly, and signed nothing from then on. If the syncs fail instead, it signs at once. So it does at `2e02cc78`.

**Cause.** `Grantor::terms` grants from memory only once a write has failed. Until a write ends, a new process gets `Terms::Unsaved`.

**Test.** `tests/bugs/run C144`.
