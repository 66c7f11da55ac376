# C55: crafted certificates

**Found by** the test of proofs.

**How it showed.** Crafted certificates took 80 times their size in memory, or stalled the API.

**Cause.** Five bytes can stand for a bitmap of 8 kB, runs could repeat, and all was decoded on the API's thread with no limit.

**Fix.** One certificate is decoded at a time, on another thread, and those that wait share 82 MB. Each index is inserted once.

**Test.** `mistakes::a_certificate_that_would_fill_the_memory_is_refused_as_it_is_decoded`. Only the script shows the stall.

**Cost.** Decoding is serial. The one certificate that is being decoded can still take 330 MB.
