# S28: a large set's backup signs beside its original (open)

**Found by** the second test of grants.

**How it showed.** Above 128 validators, a stopped node's backup signed on another host although every peer said that the key was held.

**Cause.** A file from a clean stop never counts as a copy, so `Sampled` ignores the peers.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
