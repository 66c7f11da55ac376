# C200: a new reader of a fast chain is refused

**Found by** the test of the feed and the clients, and that of stored data.

**How it showed.** `swell follow --once` exited with 3 in 32 of 36 calls. Ten of twelve example indexers had not caught up after a minute.

**Cause.** The log's first entries named deleted blocks. Each cost a get of 2 s, and meanwhile the log's front passed the reader.

**Fix.** A reader with no cursor begins at the first block on disk, and gets an outage if the front passes it. A deleted block is a gap at once. Entries stay for 3 s after their blocks.

**Test.** `tests/run --bug C200`, and `new_readers_skip_deleted_blocks_at_once_and_others_have_time_to_read_them`.

**Cost.** A reader with no cursor that falls behind by the retention gets an outage, where it got `cursor_expired`.
