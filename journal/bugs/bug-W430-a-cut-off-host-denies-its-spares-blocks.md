# W430: a host that was cut off denied blocks that its spare had confirmed

**Found by** the test of the core, on real processes.

**How it showed.** The active host was cut off, and its spare gave receipts. For a block with such a receipt, the first host listed no chunk and said *missing*.

**Cause.** Custody took a process that was only cut off to have all that its key had confirmed.

**Fix.** A process that has heard a spare denies no root from the start of a cut or a pause until it has caught up.

**Test.** `tests/run --bug W430`.

**What is left.** A host that has never heard its twin cannot know of it.
