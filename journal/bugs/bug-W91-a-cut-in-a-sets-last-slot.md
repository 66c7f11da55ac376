# W91: a cut in a set's last slot makes the next set deny its block

**Who found it.** The test of the fixes to lists.

**How it showed.** The whole new set gave 404, an empty list and *abandoned*.

**The cause.** A partition was charged to the set in which it was noticed. The new set had a quorum, and noticed none.

**The fix.** A set's end puts its last slots in doubt, until its own quorum has been read.

**Tests.** `a_cut_in_a_sets_last_slot_leaves_that_slot_in_doubt`.

**What it cost.** Each change of stakes costs two comparisons with every link. If the old set is switched off within three slots, its last slots and unknown roots get 503 until they expire.
