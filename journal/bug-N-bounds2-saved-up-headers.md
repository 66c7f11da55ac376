# N-bounds2: true headers that liars have saved up are checked all at once

**Open.** Found by reading the fix of [C4](bug-C4-signature-checks-fill-the-network-thread.md).

**How it shows.** A check that leads to a new record is not charged. Liars can keep back two headers for each of their retained slots, and send them together as a block begins.
Five keys had 1,120 checked at one instant. With no rounds and the default retention, a third of the stake has only about 70.

**The test.** `known_issue_n_bounds2_true_headers_that_liars_have_saved_up_are_all_checked_at_once`.

**Weighed, and not built.** Charging them as other checks drops the answers to an honest node's Sync. Declining their packets holds up the Announces behind them on honest links.
A queue of old headers, checked a few at a time, would do neither.
