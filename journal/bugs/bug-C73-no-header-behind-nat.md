# C73: behind NAT, no header was given while 30% were offline

**Found by** the test of the fixes to lists.

**How it showed.** Three of the five validators with addresses were down. Those behind NAT gave 503 for the headers of their own blocks.

**Cause.** They took themselves for partitioned, though their links had a quorum. Since W39, that withholds every header.

**Fix.** They are not partitioned if every link says that it has a quorum.

**Tests.** `tests/run --bug C73`.

**Cost.** If all of such a node's remaining links lie, it can call a header missing.
