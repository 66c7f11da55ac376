# N-fetch3: leeches throttle a block's last holder

**How it showed.** Of 13 validators, eight are down and three are leeches. If those report a queue of 250 ms, an honest asker waited 23 s or more for 2 MB on 12.5 Mbps, in 3 of 3 seeds.
If they report nine packets in ten as lost, it waited up to 12.1 s (all simulated).

**Cause.** The backstop is the asker's alone. At the holder, the scavenger's share went by the median path's queue, down to a tenth, and the estimate of the uplink went by most of the contacts that answer. Leeches can be most of either.

**Fix.** The scavenger yields only to a queue that every peer it sends to reports, and a share under half may rise fast when a new asker comes (`egress/scavenger.rs`).
Where a third of the roster could be most of the contacts that are left, and no live block flows, only the best paths of each reading are heard (`capacity/meter.rs`). No train for a backlog is slower than 3 Mbit/s.

**After.** The queue: 7.3 s at worst in 20 seeds. The loss: 10.2 s at worst in 40. Both include up to 3 s in which the asker, which has just restarted, finds the holder.

**What failed.** Without the fast rise, the share took 10 s to return, and one seed of four took 14.6 s. A fast rise after any calm second made the share swing where the estimate is too high, and the link idle.
Picking the best paths by their scores let liars bring scores that they had earned among themselves.

**Tests.** `leeches-report-a-queue` and `leeches-report-loss` in `scenarios/faults`.

**Cost.** One asker that hides a real queue keeps the scavenger at 0.9 of the estimate. With over a third away, one that hides loss has more say on the estimate between blocks.

**Weak point.** Above 128 validators a node does not know how many are away, so liars that are most of its live contacts can still lower its estimate. That was not run.
