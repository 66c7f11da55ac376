# W39: a node that was behind gave a root's older header

**Found by** the test of custody.

**How it showed.** Bytes of slot 4 were certified again in slot 39. A node that had been down gave slot 4.

**Cause.** Only the absence of a header was tested against what the node may have missed.

**Fix.** "Latest" needs `Custody::knows_headers` too. A certificate of a named slot does not.

**Tests.** `a_node_that_is_behind_or_cut_off_gives_no_older_header` in `crates/custody/src/tests/lists.rs`.

**Cost.** `/header` gives 503 at a node that is behind, outvoted or partitioned, even for a block that it holds.
