# C114: one peer's restart makes a new disk halt a large told chain (open)

**Found by** the second test of grants.

**How it showed.** A clean stop and a new disk lost the awaited slot. Grants caused this.

**Cause.** The key is given back only where the present link has had a claim, and `Sampled` believes one witness.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
