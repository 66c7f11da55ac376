# C518: a key's first block is taken for another disk's

**Found by** the simulations with old seeds, in CI.

**How it showed.** Keys lost their first turns beside offline voters.

**Cause.** A key's first process may pass over its voters' closed gaps. It stopped being the first once it had seen a block of its key, or once peers had seen any, and that included its own.

**Fix.** Those signs count only until the process has its key.

**Test.** `seeds` in `crates/lab/tests/sim`, which failed without it.
