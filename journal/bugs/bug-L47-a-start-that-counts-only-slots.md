# L47: a start that counted only slots deleted blocks promised for ten minutes

**Who found it.** The test of the store's fixes.

**How it showed.** A fast chain had the default retention. Its validators ran for three seconds with `retained_slots = 100`, and deleted a certified block that was ten seconds old.

**Cause.** Since L44 a claim stores its retention's slots and time. But the present settings still decided whether a published block's time counted.

**Fix.** A claim also stores whether its time was promised, and is kept by that. The two numbers cannot show it, since `retained_slots` may equal the default.

**Test.** `a_start_that_counts_only_slots_keeps_a_block_for_the_time_that_it_was_promised`.

**Cost.** One byte for each claim. While the shorter setting is in force, the block stays on the disk but counts as expired.
