# W260: an expired slot raises its events again if its bytes were published again (open)

**Who found it.** The record of clients under faults.

**How it showed.** On an idle chain that repeats one block, a node raised `announced` and `available` a second time for dozens of expired slots, once two peers had restarted.

**The cause.** By reading: only a root's tombstone shows that a claim was deleted, and a root with later claims has none.

**The fix.** None yet. The entry could note the latest slot whose claim has ended.

**Tests.** `test_an_expired_block_raises_no_second_verdict`, which is expected to fail.
