# S25: a backup that is restored in place signs again (open)

**Found by** the second test of grants.

**How it showed.** Files of a running node were copied back into its directory. It signed a told slot again while the only witness was away.

**Cause.** A copy is known by its directory's time of birth.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
