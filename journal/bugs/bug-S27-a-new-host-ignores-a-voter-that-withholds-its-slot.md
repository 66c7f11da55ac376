# S27: a new host ignores a voter that withholds its slot (open)

**Found by** the second test of grants.

**How it showed.** After two partitions in a row, two hosts of one key signed one slot.

**Cause.** Once a host has won, `leave_free` is content with an older grant.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
