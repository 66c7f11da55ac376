# K5: nodes were ready without the blocks of a partition

**Found by** the test of the whole record.

**How it showed.** Two validators that had been cut off together, and a follower after its outage, were ready 6 s before they had the blocks.

**Cause.** Only a validator with no link at all began a new round.

**Fix.** The end of a partition of 2 s begins a round, at followers too. Readiness also waits for what the first returning peers list.

**Tests.** `nodes_that_were_cut_off_together_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** Nodes on both sides may be unready for some seconds after a partition.
