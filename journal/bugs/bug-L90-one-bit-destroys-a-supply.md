# L90: one flipped bit destroyed a supplied block

**Who found it.** The record of clients under faults.

**How it showed.** A supply of 30 kB or 500 kB was lost for good after one bit flipped on the only disk that had it.

**The cause.** A supply was saved as exactly k chunks. Only a published block had parity beside it.

**The fix.** A supply is saved with the parity that mends two pages, unless the disk has parity of it already.

**Tests.** `test_a_supply_outlasts_one_flipped_bit`.

**What it cost.** About 10 kB for each supply. Supplies that an earlier release has saved get parity only when they are supplied again or rebuilt.
