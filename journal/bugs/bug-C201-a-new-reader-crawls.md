# C201: after an upgrade from format 4 or a false jump, a new reader crawls through deleted blocks

**Found by** the test of the feed and the clients, and that of stored data.

**How it showed.** It got eight `expired` gaps a second, and never a live block.

**Cause.** An old block or the jump's outage kept all later entries in the log, and each cost a get of 2 s.

**Fix.** A deleted block is a gap at once. The outage of a false jump holds up no entry.

**Test.** `tests/run --bug C201`, and `the_outage_of_a_false_jump_holds_up_no_entry_and_raises_no_floor`.

**Cost.** The log still keeps about 100 bytes for each deleted block behind an old one.
