# N-weir2: a stayer that was emptied and restarted shuts out an emptied leaver

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester. It is what the fix of [N-marrow4](bug-N-marrow4-restarted-leavers-shut-each-other-out.md) has left, and shows at `e7a5c4a2` too.

**How it showed.** Two validators were supplied with three blocks. One left, and the chain outran their set. The stayer was emptied, and later restarted. The leaver was then emptied, and was ready with none. Emptying the stayer again lost them.

**The cause.** An emptied node gets supplied blocks back under today's slot. After a restart nothing on its disk points to the old set, and it cannot tell whether that ended a minute or a year ago. So it refuses the leaver's key.

**Tried.** A young node kept every set that it remembers in use while any stand-in had time left. That mends the test's case. But in plain use one supply then let in validators that had been removed a million slots before, for ten minutes after each start.
It was left off. A narrower rule, for restored blocks and the last set alone, would still do so after a fetch, and was not tried.

**Test.** `known_issue_n_weir2_…`, in `swarm/tests/inventory.rs`, which is expected to fail.
