# N-audit6: the event `missing` for a block whose chunks were unread

**How it showed.** In a second reading of [N-audit1](bug-N-audit1-a-missing-event-while-the-disk-is-unread.md). That covers unread files. If a manifest is read and its chunks are not, the protocol takes them for lost, and may raise `missing` while gets give 503.
This is by reading only: three attempts to provoke it on real nodes did not.

**Fix.** The driver asks the store the same question before the event as before an answer.

**Test.** `no_event_calls_a_block_missing_whose_chunks_are_unread`, which plants the protocol's event.

**Cost.** If those chunks prove damaged, the block has no such event.
