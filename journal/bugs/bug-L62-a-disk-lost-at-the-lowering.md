# L62: a disk that was lost as the retention was lowered forgot its supply

**Who found it.** The test of the fixes of losses.

**How it showed.** The node was ready without a block that a peer had.

**Cause.** Only the owner's old disk could tell the keepers that a record had a longer retention.

**Fix.** Every record states its retention, under the owner's tag.

**Tests.** `a_disk_that_is_lost_as_the_retention_is_lowered_takes_its_supply_back`.

**Cost.** About five bytes for each record.
