# S26: a peer that was down lets a backup sign again (open)

**Found by** the second test of grants.

**How it showed.** Among three validators, a restored node signed a told slot again.

**Cause.** `is_outdated` makes a voter that was down withhold only its own old slot. That came with the fix of C103.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
