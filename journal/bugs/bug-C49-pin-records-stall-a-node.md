# C49: a liar's records of pins stall a node

**Who found it.** The test with a lying peer.

**How it showed.** With 131,000 made-up records, alternating Pins and Compare stalled the network thread for seconds.

**The cause.** Every Pins threw away the owner's sorted list, and every Compare built it again. The full table also dropped records that it had acknowledged.

**The fix.** Each owner's list is kept up to date. A full table refuses the records of an owner that has had its share, and drops none.

**Tests.** `a_full_keeper_drops_no_record_that_it_has_acknowledged`.

**What it cost.** About 70 bytes more for each record.
