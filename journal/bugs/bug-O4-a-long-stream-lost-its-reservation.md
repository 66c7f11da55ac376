# O4: a long stream in short slots ended with `disk_failed`

**Found by** the test of streams.

**How it showed.** Its proposer published 50 other blocks while it was open.

**Cause.** The guard dropped the farthest of its 48 reservations, even one in use.

**Fix.** Near reservations that have no root yet have 48 places of their own.

**Tests.** `a_stream_outlasts_more_…` in `crates/node/tests/nodes/signing/streams.rs`.

**Cost.** None.
