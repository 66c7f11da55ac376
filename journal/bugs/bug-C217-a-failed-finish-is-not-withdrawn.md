# C217: a stream that fails while it is finished is not withdrawn (open)

**Who found it.** The test of the clients.

**How it showed.** After 507 `disk_failed`, or a client that left just after its last chunk, readers waited for their timeout and were never told `abandoned`.

**The cause.** The last cut turns the stream into one that sends nothing more, and that state overrides a withdrawal.

**The fix.** None yet. Letting the withdrawal through is not enough: the guard may have recorded the root, so a restarted node could still sign the block that its readers were told is abandoned.

**Tests.** `test_readers_are_told_of_a_stream_that_fails_at_its_end`, which is expected to fail.
