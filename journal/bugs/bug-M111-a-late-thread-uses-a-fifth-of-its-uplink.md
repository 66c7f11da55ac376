# M111: a thread that waited for a core used a fifth of its uplink

**Who found it.** The counters of the runs for [M110](bug-M110-late-nodes-ask-ever-more-peers.md).

**How it showed.** After a shortage, 136 nodes each relayed 380 kB/s on uplinks of 1,900, whatever was offered, and never caught up.

**The cause.** The pacer lets a turn send 12 ms of the uplink, and the thread had only 17 turns a second.

**The fix.** While the CPU is short and packets queue, the pacer's queue grows by twice the lateness of ticks, up to 60 ms and 90 kB. [The journal](../one-budget-for-repair.md) has the figures.

**Test.** `a_driver_that_wakes_late_for_lack_of_cpu_still_fills_the_uplink`.

**Cost.** A router with a shallow queue may drop part of such a burst.
