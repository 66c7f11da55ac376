# W255: a stream that ended just after its slot got `already_signed`

**Who found it.** The record of clients under faults.

**How it showed.** With told slots, 19 of 20 late streams got 409 `already_signed`, though nothing was signed.

**The cause.** Streams expired only once a second. The finish itself then expired the stream, and found its slot taken by an abandoned one.

**The fix.** Streams expire when a slot is told.

**Tests.** `test_a_stream_whose_slot_ends_is_not_called_signed`.
