# L56: a new disk forgot a supply from before the retention was lowered

**Who found it.** The test of the operator's runbooks.

**How it showed.** Two nodes were supplied under a retention of 1,000, and restarted with 100. In slot 200 their disks were replaced in turn. Each was ready without the block.

**Cause.** A pin's record left out its retention, so keepers and the owner judged it by the present one.

**Fix.** The record states its retention, under its tag. Keepers keep it so long, and the owner takes it back as it is.

**Tests.** `a_new_disk_takes_an_earlier_supply_back_for_its_whole_term`.

**Cost.** A liar's records can last for the longest retention, within the same room.
