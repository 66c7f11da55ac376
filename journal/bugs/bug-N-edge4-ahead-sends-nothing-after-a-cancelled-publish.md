# N-edge4: `ahead` sends nothing after a `publish` was cancelled

**How it showed.** By reading, and then in the test. `ahead` went on returning Ok, and its items never left.

**Cause.** A `publish` stops its slot's items when it begins, and nothing undid that if it failed or was cancelled.

**Fix.** The next `ahead` undoes it, if no `publish` is running and the slot has no block.

**Test.** `handle::items::items_still_go_ahead_after_a_publish_was_cancelled`.

**Cost.** None.
