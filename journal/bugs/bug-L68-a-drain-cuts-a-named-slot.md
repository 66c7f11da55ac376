# L68: a drain cut the term of a supply that named a slot far ahead

**Found by** the test of the fixes of retentions and supplies.

**How it showed.** The node was safe to wipe, and its confirmers kept the block only from their own slot.

**Cause.** A peer takes no future slot on a drainer's word, but signs the offered term.

**Fix.** At first the drain waited for that slot to be told, which caused C136 and left L71. Now the confirmers count from it.

**Test.** `a_named_slot_outlasts_a_lost_disk_and_a_drain`.

**Cost.** See L71.
