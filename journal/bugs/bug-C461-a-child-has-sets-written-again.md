# C461: a child could have a relay write out its sets again and again

**Found by** a reading of what strangers can cause.

**How it showed.** A child that asked for tips and then for none had all sets written out again each time, on the coding pool.

**Cause.** A relay forgot its copies when its last child left. Beside that, every message of tips ran the whole decision, even an empty one, and strangers' tips took part in it.

**Fix.** The copies stay. Only a new tip of an upstream or a validator causes a decision. A head with too many notes is written once a second, not at each tick.

**Test.** `a_child_that_comes_and_goes_has_each_set_written_out_once`. The other two change only the CPU's time, and have none.

**Cost.** A relay that has once had such a child keeps the JSON of up to 64 sets.
