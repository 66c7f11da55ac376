# L38: an unsynced pin replaced a confirmed one

**Who found it.** The test of the disk.

**How it showed.** A start could not sync a repeated supply, and deleted the segment with the confirmed pin. A power cut then lost the block.

**Cause.** The index let the later claim win, synced or not.

**Fix.** The index keeps a claim until a synced one covers it.

**Tests.** `a_pin_that_is_not_synced_does_not_replace_one_that_is`.

**Cost.** The older segment stays until the sync works.
