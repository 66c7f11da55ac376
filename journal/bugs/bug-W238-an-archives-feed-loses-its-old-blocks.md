# W238: an archive's feed loses its old blocks if the directory is away for seconds

**Found by** the test of stored data.

**How it showed.** After the directory was moved away for 3 s, gets gave the archived blocks, and the feed never did again.

**Cause.** Entries before the network's oldest slot were dropped whenever the disk lacked their blocks, which raised the floor.

**Fix.** An entry is dropped only after the node's own term, and never while the directory is out of reach.

**Test.** `tests/run --bug W238`, and `an_archive_keeps_the_entries_of_its_own_term_though_the_disk_lacks_their_blocks`.

**Cost.** None.
