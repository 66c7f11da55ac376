# L82: a rolling wipe lost blocks that a drain had handed over

**Found by** the record of clients' requests.

**How it showed.** A set left and drained. The next set's disks were emptied one at a time, and each was ready before the next. None fetched the blocks again.

**Cause.** A confirmer made no claim of its own if the header's claim covered the term. So no keeper had a record, and an emptied disk fetches only the blocks of its own sets. A block of another set that had raised `custody` had no record either. The checker excused all this, since each holder had lost a disk at some time.

**Fix.** A confirmer signs only on a claim that outlasts a wipe, and adopts the block if it has none. A saved block of another set gets a pin. A restored pin is recorded again even while its block is out of reach. The checker excuses only losses that overlap, and one block for each damaged page.

**Test.** `test_handed_over.py`, `drains::taken_over`, `a_restored_pin_whose_block_is_out_of_reach_…`, and the forgery `a_rolling_wipe_loses_a_certified_block`.

**Cost.** One more claim and one record for each such block. A drain within one set adds none.
