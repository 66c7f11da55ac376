# K9: a spare confirmed a supply that nobody could fetch

**Found by** the test of signing.

**How it showed.** A process that had just started beside its active twin answered `supply` with 200, and then stood by. No other node could get the block.

**Cause.** A supply did not wait until the process knew that it was the key's active one.

**Fix.** A spare refuses supplies until it has taken over.

**Tests.** `tests/bugs/run K9`.

**Cost.** A supply at a spare is refused, and must go to the active process.
