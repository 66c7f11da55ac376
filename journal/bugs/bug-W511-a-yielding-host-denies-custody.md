# W511: a host that yields lists no chunks of blocks that its spare has confirmed

**Found by** the record of all roles, on real processes.

**How it showed.** For 1.5 s after it began to stand by, `/custody` gave an empty list.

**Cause.** It doubted only once it had noticed that its links were gone.

**Fix.** It doubts from the moment that it stands by.

**Test.** `tests/run --bug W511`.

**Cost.** None.
