# S29: voters that are told their slot late give it twice (open)

**Found by** the second test of grants.

**How it showed.** Two voters restarted, were asked by a spare, and then replayed. Both twins got the slot.

**Cause.** `taken::corrected` lowers an unknown slot to the first that is told.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
