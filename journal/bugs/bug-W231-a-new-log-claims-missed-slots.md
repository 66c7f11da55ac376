# W231: a log that is made again claims slots that the node has missed

**Found by** the test of the feed and the clients.

**How it showed.** After one flipped bit in an archive's log, or a late upgrade from format 5, `oldest_slot` was that of the disk's oldest block, and no outage followed.

**Cause.** A new log watched only the retained slots, and readers were told the slot of its lowest block.

**Fix.** [The log stores its complete slots](../a-complete-feed.md), and every other slot is an outage. A new log begins at the disk's lowest block, with no slot complete.

**Test.** `tests/run --bug W231`, and `no_sequence_of_faults_leaves_a_hole_or_a_false_outage`.

**Cost.** An archive that loses its log reports each run of empty slots as an outage.
