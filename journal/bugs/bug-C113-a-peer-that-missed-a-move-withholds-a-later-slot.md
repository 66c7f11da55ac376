# C113: a peer that missed a move withholds a later slot (open)

**Found by** the second test of grants.

**How it showed.** With three of four up, the moved key was refused a slot 20 later. Grants caused this.

**Cause.** `is_outdated` needs the same socket.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
