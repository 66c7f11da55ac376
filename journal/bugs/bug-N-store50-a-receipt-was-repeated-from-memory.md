# N-store50: a receipt was repeated for a directory that had just been replaced

**Who found it.** Reading the code.

**How it showed.** In a test: a proposer asked for a receipt just after the node's directory had been replaced by an old copy, and got it.

**The cause.** Saves, supplies and listings look whether the files are still there. A receipt that was asked for later came from memory, which a timer put right only within 250 ms.

**The fix.** Such a request waits until the driver has looked (`swarm/looks.rs`). That has a thread of its own, so no save or read holds it up.

**Test.** `a_receipt_is_not_repeated_for_a_directory_that_has_just_been_replaced`, in `swarm/tests/refill.rs`.

**What it cost.** One thread, and a `stat` of each file before such a receipt. Whoever drives an `Engine` must answer `Output::Look`.
