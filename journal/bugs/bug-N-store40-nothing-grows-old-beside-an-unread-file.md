# N-store40: no block grew old across restarts while one file of custody was unread

**How it showed.** On a real node, in an attack on [N-store30](bug-N-store30-a-block-seems-older-than-its-last-save.md), whose fix caused it. One segment could not be read at any start. A block that was saved
later was still kept after 120 heights, with a retention of 100. A node that is restarted more often than its leases last would have deleted no leased block, and filled its disk.

**Cause.** Such a start gave no block an age, though no process saves to an earlier one's segment.

**Fix.** A segment that a start cannot read ages from then on, under a print of its own. What has been read of it would not do for that, since it may match an entry from before its last save.
A block that is no older than every unread segment has its age, which none of them can change. The others still have none.
That print has the file's length in it. With a constant, a file took the age of a deleted one that had its number, and a block that had just been saved again seemed 90 heights old.

**Tests.** `blocks_grow_old_across_restarts_beside_a_file_that_no_start_can_read` and `an_unread_file_does_not_take_the_age_of_a_deleted_one_…`.

**Cost.** One more entry in `ages` for each such segment, which earlier releases ignore.

**What that left.** The blocks from before the failure still began their leases again at each start, and all did if each start failed on another file.

**The second fix.** Every segment ages under that print too, before it has ever failed. And a block gets the least of its own age and the unread files', where it got none: a supply is now always saved, so it relies on no age.
`ages` has two entries for each segment. Tests: `a_block_from_before_a_file_failed_grows_old_across_restarts` and `blocks_grow_old_though_each_start_fails_on_another_file`, which were expected to fail.
