# K23: claims that outlast the retention filled the ledger's room

**Found by** the test of stored data, by reading.

**How it showed.** It was not run at its size. With over 262,144 claims from format 4 or from a longer retention, the ledger would be full until they end, and repair would stop.

**Cause.** The room was sized by the present retention, and all claims counted against it.

**Fix.** A claim that only a longer term keeps takes none of the room. Each such term has a bound of its own.

**Test.** `claims_that_outlast_the_retention_take_none_of_the_ledgers_room`.

**Cost.** None.
