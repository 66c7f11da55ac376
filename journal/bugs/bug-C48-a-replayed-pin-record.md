# C48: a keeper that replays one record keeps a node unready

**Who found it.** The test with a lying peer.

**How it showed.** A restarted validator was not ready after 140 s.

**The cause.** The same record counted as news each time, and news renewed the wait for its keeper.

**The fix.** A record whose slot is not retained counts once for each keeper. Readiness waits for one keeper's such records for 30 s, and 10 ms more for each.

**Tests.** `a_keeper_that_replays_a_record_keeps_no_node_unready`.

**What it cost.** 16 bytes for each such record.
