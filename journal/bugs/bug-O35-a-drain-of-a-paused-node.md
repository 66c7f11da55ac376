# O35: a drain of a paused node outlasted its timeout

**Found by** a lead from the test of clients.

**How it showed.** `swell drain --timeout 2` took 30 s.

**Cause.** Each request had the usual 30 s.

**Fix.** Each gets the time that is left, and 2 s at least.

**Test.** `a_drain_of_a_paused_node_ends_at_its_timeout`.

**Cost.** None.
