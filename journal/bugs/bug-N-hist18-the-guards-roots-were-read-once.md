# N-hist18: the guard's page of roots was read only once (narrowed; the rest is open)

**Who found it.** A random history (153015, `--also extras`).

**How it showed.** A validator restarted on a disk that failed three calls in ten. Long after that had ended, it refused to publish the same bytes again for two of its slots, with `already_signed`, so they got no certificate.

**The cause.** If the page of roots could not be read at the start, it was taken to be empty. A slot with no root on record is refused, which is safe, but nothing ever looked again.

**The fix.** The store's retry reads that page every second until it can, and gives their roots back to the slots that have none.

**Test.** `roots_that_were_unread_at_the_start_may_be_signed_again_once_they_are_read`, in the lab's `storage/failures.rs`.

**What it cost.** Nothing.

**What is left.** A signature for a new slot still overwrites an unread page, since that is what mends a bad sector. The earlier slots then stay refused. `known_issue_n_hist18_…` shows that.
