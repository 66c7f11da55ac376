# W80: a reader beyond the memory limit

**Found by** the test of connectors.

**How it showed.** A stream's reader was cut off, as if its node had died, while others held the memory for answers.

**Cause.** The refusal came after the status 200.

**Fix.** The reader waits for memory, within its timeout. Before its first slice it holds no block meanwhile.

**Test.** `endings::a_reader_waits_for_memory`.

**Cost.** None.
