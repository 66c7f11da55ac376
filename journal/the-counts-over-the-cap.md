# The counts over the upload cap

These are all the measurements that passed the cap and had no traced cause.

| count | finding |
|---|---|
| 88 MB against 15, some 20 s after a blackout of five minutes (simulated) | The block's own bytes were within the cap. The rest were old blocks for the returning nodes, which the cap leaves out. The checker now goes by the proposer's counters while any node refills. A blackout of a quarter of 16 for five minutes keeps P4 for all 70 blocks. Its original scenario is lost |
| 74 of 156 kernel counts among liars | [Earlier blocks that the liars drew](the-final-audit.md#the-count-over-the-cap). With no earlier block, none of 24 is over. It stays a known issue, since the kernel's total does pass the cap |
| 6.1 blocks, with counters that disagreed | Probably [a late look at the kernel's count](bugs/bug-X16-a-late-harness-counts-past-the-window.md). The record is incomplete, and the run needs 250 machines |
| six of 120 proposers at 2.40 to 2.44 blocks | Not traced. The checker's 6 s begin with the harness's call, and the node's when it has read the block. On those starved machines a tenth of all bytes were handshakes, and the node would have sent some in between. The run needs 125 machines |

The blackout also showed [M47](bugs/bug-M47-a-long-backlog-starts-all-at-once.md).
