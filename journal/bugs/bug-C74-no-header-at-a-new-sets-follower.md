# C74: a follower of a new set gave no header of any slot

**Found by** the test of the fixes to lists.

**How it showed.** The old set was switched off, and the new one restarted. Its followers gave 503 for new blocks until the old set expired.

**Cause.** An upstream that lacked the headers of any retained set told its followers that it lacked headers.

**Fix.** That word is now of the current set. The end of its list already tells of earlier ones.

**Tests.** `tests/bugs/knowledge/a_follower_of_a_new_set_gives_no_header_of_any_slot.py`.

**Cost.** None.
