# W179: a wiped proposer calls the chain's first block abandoned (open)

**Found by** the test of the proposer's word.

**How it showed.** Readers were told *abandoned* of a block that came later.

**Cause.** A new disk in a young chain with no known block passes for the key's first.

**Why it is open.** It was found too late for an attempt. Without that exception, a new network's first empty slots would be *missing*.

**Test.** Its script, which is expected to fail.
