# L81: an unread segment was forgotten after 20 minutes

**Found by** the test of disks.

**How it showed.** A segment could not be read from a start on. After 20 minutes a drain said `safe_to_wipe` without the only copy of a supply, and an archive called its block missing.

**Cause.** The node took an unread file to have expired after two of the present retentions. An archive's claims, and those from before a lowering, last longer.

**Fix.** No wait ends that state. The same assumption was in three more places:

- The wait for a pin that the disk may have lost now lasts for the longest retention that the disk knows of, and while the node's own records are unread.
- A node's record of its own pin now states its retention.
- A drain's debt now covers all of a root's headers, and not only the latest eight.

**Test.** The two cases of `test_unread_segments.py`, which take 21 minutes. The quick ones are `a_drain_waits_for_an_unread_file_…`, `a_lost_renewal_of_a_supply_…` and `a_drain_hands_over_an_earlier_header_…`.

**Cost.** A node says "ask again" of unknown blocks until the operator deletes a file that will never be read.
