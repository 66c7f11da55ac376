# W177: a new host with no grant calls the old host's blocks abandoned (open)

**Found by** the test of the proposer's word.

**How it showed.** The old host was cut off, and went on publishing under its grants. Those blocks were abandoned, and later available.

**Cause.** `give_word` needs no grant.

**Why it is open.** It was found too late for an attempt. The word should need the same right as a header.

**Test.** Its script, which is expected to fail.
