# L7: a node signed for chunks that it had failed to sync at its start

**How it showed.** A node was killed in a save, and its successor's sync failed. It logged that, and signed. After a reboot it had 0 of 64 chunks of a certified block.

**Cause.** The opening claimed a segment's last batch whether or not the segment had been synced.

**Fix.** Such a batch is *unsynced*: the protocol serves it, and it is in no receipt and no listing until it has been saved again, or a sync has succeeded.
A later sync succeeds with nothing to do, since Linux marks the pages of a failed one as clean. So after every sync at opening the file is dropped from the page cache, and only then read.

**Tests.** `a_batch_whose_sync_fails_at_the_start_is_served_and_never_claimed` and `no_failed_sync_breaks_a_promise` in the store's tests;
`custody_that_cannot_be_synced_at_the_start_is_served_and_not_signed_for` with real nodes.

**Cost.** While syncs fail, `/custody` gives 503 for the block of each segment's last batch, though it is served. The fix relies on `posix_fadvise`, which Linux heeds for clean pages that nobody has mapped.

**Not chosen.** Writing the batch again in place, which would put acknowledged chunks at risk at every start.

**A second reader** found the same mistake in [the guard](bug-W2-an-unread-guard-is-overwritten.md). A `File` that wraps another must pass on `forget_cache`, or it loses this fix.

**A third reader** found that chunks of a last batch that could not be read at the start were listed, though a power cut may have torn them. They now wait until they have been read
(`a_batch_that_may_be_torn_is_not_claimed_until_it_has_been_read`).
