# W81: a sole validator reports a backlog

**Found by** the test of clients.

**How it showed.** A set's only validator refused its own blocks as backlogged.

**Cause.** Chunks counted as undelivered although there was nobody to get them.

**Fix.** `own_backlog` counts a block only if its slot has another validator.

**Tests.** `blocks_that_have_nowhere_to_go_are_no_backlog`.

**Cost.** None.
