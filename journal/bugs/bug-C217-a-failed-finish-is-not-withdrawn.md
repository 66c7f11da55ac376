# C217: a stream that fails while it is finished is not withdrawn (partly open)

**Who found it.** The test of the clients.

**How it showed.** After 507 `disk_failed`, or a client that left just after its last chunk, readers waited for their timeout and were never told `abandoned`.

**The cause.** The last cut turns the stream into one that sends nothing more, and that state overrides a withdrawal.

**The fix.** A stream whose HTTP body has ended is finished even if its client leaves, so its readers get the block.

**What is left.** A guard that fails. Letting the withdrawal through is not enough: a write that failed may still have reached the disk, and a restarted node would then sign the block that its readers were told is abandoned. The failing disk cannot record the withdrawal either. *Missing* is late, but true.

**Tests.** `tests/run --bug C217`. The case of the failing disk is expected to fail.
