# K32: an archive with thousands of old supplies got no new one recorded

**Found by** the test of the fix of K26.

**How it showed.** An archive kept 3,900 supplies past the network's retention. Its next supply took 5 s, and no upstream had the record. After a wipe it was ready without that block.

**Cause.** Each old pin still took a place in a message, though it had no record. An upstream acknowledged no empty message of a follower without records, so the follower began again every 2 s, and never reached the new pin.

**Fix.** A pin with no record takes no place. An upstream counts a follower's numbers for as long as it is linked.

**Test.** `test_old_supplies.py`.

**Cost.** None.
