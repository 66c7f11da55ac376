# W431: with told slots, the feed of a node with no links reported no outage

**Found by** the test of the core, on real processes.

**How it showed.** A host stood by for three retentions, and its feed gave only `idle`. So did that of a validator that was cut off.

**Cause.** Slots expired only by a slot that some peer was known to be in, and that stands still while none answers.

**Fix.** With no link, the feed goes by the told slot and by its own running time. A spare goes by its clock too, whose idle feed the test of this fix found. Nothing is deleted by that.

**Test.** `tests/run --bug W431`.

**Cost.** A false told slot at such a node gives a needless outage.
