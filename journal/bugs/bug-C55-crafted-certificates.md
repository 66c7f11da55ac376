# C55: crafted certificates

**Found by** the test of proofs.

**How it showed.** Crafted certificates took 80 times their size in memory, or stalled the API.

**Cause.** Five bytes can stand for a bitmap of 8 kB, runs could repeat, and all was decoded on the API's thread with no limit.

**Fix.** Receipts are counted before they are decoded, and may not outnumber the slot's validators. One certificate is decoded at a time, on another thread, and each index is inserted once. Decoding one at a time alone had left 360 MB.

**Tests.** `more_receipts_than_the_set_has_validators_are_refused_before_they_are_decoded`. Only the script shows the stall.

**Cost.** Decoding is serial, and JSON is read twice. A certificate can take 8 kB for each validator.
