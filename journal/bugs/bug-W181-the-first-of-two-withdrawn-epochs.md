# W181: a backup brings back the first of two withdrawn epochs (open)

**Found by** the last test of custody.

**How it showed.** Its peers had new disks. The restored node signed in another's turn.

**Cause.** A new disk copies only the last withdrawal.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
