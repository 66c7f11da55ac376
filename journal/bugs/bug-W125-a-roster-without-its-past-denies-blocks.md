# W125: a roster without its past denies blocks

**Found by** the tests of the record and of the operator's tools.

**How it showed.** A new node whose roster began with the current epoch denied the retained blocks of the epoch before.

**Cause.** Sets from before a node's first never counted as lacking.

**Fix.** They count while they have a retained slot. The status names the first.

**Tests.** `a_node_denies_nothing_while_a_set_from_before_its_first_is_retained`.

**Cost.** Such a node says "ask again" in place of *missing* until those slots expire, or it restarts with the whole roster.
