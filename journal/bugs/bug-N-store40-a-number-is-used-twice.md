# N-store40: a new segment took the number and the age of a deleted one

**Who found it.** A tester, in the attack on [the first fix](bug-N-store40-nothing-grows-old-beside-an-unread-file.md).

**How it showed.** In a test: the newest segment was deleted by hand, `ages` could not be read, and the next segment got the same number. A block that had just been saved then seemed 90 heights old, and could go early.

**The cause.** Only the segments themselves and `ages`, which is never synced, showed which numbers had been used.

**The fix.** An empty file, `NUMBER.next`, has the first unused number in its name. It is synced with the name of each new segment, and takes no read but that of the directory.

**Tests.** `no_segment_has_the_number_of_a_deleted_one`, and `nor_does_one_that_is_just_as_long`, which was expected to fail.

**What it cost.** One more file, which earlier releases leave alone, and no more syncs.
