# W300: after a lasting false slot, feeds report needless outages (partly open)

**Found by** the test of the fix for [W244](bug-W244-a-long-replay-hides-deleted-slots.md).

**How it showed.** The chain was in false told slots for over a retention, and all nodes restarted in the right one. A validator's feed then had an outage for every slot without a block. Since that fix, so had a new follower's.

**Cause.** Blocks of the false slots were deleted, and the chain is now behind them, exactly as in a long replay. The feed also kept that belief from its start, even after a retention of new blocks had proved the slots false.

**Fix.** The feed begins to hear anew once custody no longer counts a deletion that is ahead of the chain.

A node that is in step with its peers, and is ten retentions further within 2 s, also notes that *leap*. No block can have come and gone in those slots. Its disk then counts the deletions before the leap apart, and only those count while the chain is far below the leap's end. Its followers hear that number.

**Test.** `tests/run --bug W300`, `deletions_beyond_a_leap_…`, and `slots_are_heard_again_once_a_deletion_ahead_has_proved_false`.

**What is left.** A node that was down at the leap, or has a new disk, and a shorter leap. To believe only deletions within ten retentions would end those outages, and bring the silent holes back for a replay from further behind. A needless outage is the lesser fault.
