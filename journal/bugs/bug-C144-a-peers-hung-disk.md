# C144: a peer's hung disk keeps a restarted validator from signing

**Found by** the test of the operator's procedures.

**How it showed.** One of four validators was down, and another's syncs never returned. A third was restarted cleanly, and signed nothing from then on. If the syncs fail instead, it signs at once. So it does at `2e02cc78`.

**Cause.** `Grantor::terms` grants from memory only once a write has failed. Until a write ends, a new process gets `Terms::Unsaved`.

**Fix.** A write that has hung for 1 s counts as failed, for the heir of a key's holder. See [one record for a key](../one-record-for-a-key.md#disks-that-fail).

**Test.** `tests/run --bug C144`.
