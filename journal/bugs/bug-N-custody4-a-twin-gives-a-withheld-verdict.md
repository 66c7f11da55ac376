# N-custody4: a block with two slots was answered while its verdict was withheld

**How it showed.** Scripted, with a full disk. A proposer signed one root for two slots, and a peer asked for a chunk under the one that had not been sent. A later get gave *available*, with no event, for a block that had no place and no keeper.

**Cause.** Both slots' transfers get the block, and only the one that had been rebuilt was marked as [withheld](bug-W9-verdicts-go-back-to-missing.md). When that one left memory, the other answered.

**Fix.** All of a root's unsaved transfers are withheld, and released, together. One of them with a place or a keeper is enough.

**Test.** `a_withheld_block_that_has_two_slots_…` in `swarm/tests/verdicts.rs`.

**Cost.** None.
