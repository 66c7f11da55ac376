# L40: a probe of the disk replaced a pin with an older one

**Who found it.** The test of the disk.

**How it showed.** A block was supplied in slots 1 and 80. While the second pin was unread, the first was saved again, and the block went early.

**Cause.** The probe repeated a claim, and the index let the later position win.

**Fix.** The probe has no claim. The index keeps a claim with a higher slot beside a later one, and the ledger merges them by maximum.

**Tests.** `a_probe_of_the_disk_writes_no_claim`, `a_longer_pin_that_is_read_late_stays_until_a_save_covers_it`.

**Cost.** None.
