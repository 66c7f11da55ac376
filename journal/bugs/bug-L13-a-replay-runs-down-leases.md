# L13: a replay runs down the leases

**Who found it.** A tester.

**How it showed.** A node that was 158 heights behind confirmed a supply, and custody of the chain's newest block. Its chain replayed its history, and both were
deleted while the real chain stood still.

**The cause.** Every told height counted towards a stand-in's lease, if it came no faster than `slot_ms`.

**The fix.** `catalog/heights.rs` counts the steps of the *frontier*, the latest slot that the node or an honest peer has reached, and only while peers have
lately backed it. A replay moves no frontier. A node that is cut off or has just started has no backing, so restarts add nothing. A node that always lags counts
its peers' heights, so its disk still empties. If all validators replay together, the newest block on the disk holds the count back. A lease has the leeway
added, since a node can be that far behind and not know. `ages` takes the same count.

**Tests.** In `swarm/tests/debts.rs`: `a_replay_does_not_run_down_a_lease`, and the four that follow it.

**What it cost.** Disk. Stand-ins do not age by heights while a node is cut off or replays, and with slots of 100 ms they stay for 131 heights and not 104.
Blocks of a false slot less than 100 retentions ahead hold the count back until that slot comes, or [for a retention of new blocks](bug-N-keep3-a-false-slot-stops-the-leases.md) if they were only supplied.
