# O428: a leaver's drain waited for a supplied block that it had only fetched

**Found** with [O45](bug-O45-a-leaver-cannot-be-drained.md), whose fix left it.

**How it showed.** A leaver fetched another node's supply shortly before peers stopped admitting it. Its drain lasted until that block expired.

**Cause.** A leaver confirms no block that it fetches so late, but the drain knew that only of blocks with headers.

**Fix.** The drain goes by the slot of the fetch if there is no header.

**Test.** `tests/run --bug O428`.
