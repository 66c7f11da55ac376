# Refusals at starved nodes are no wrong answers

**The question.** [Among 1,000 validators](overload-on-machines.md#among-1000-no-collapse-and-starved-machines-fall-behind), the checker's P2b counted 119 gets as refused without cause, or not answered. Were those answers wrong?

**The run.** Twenty simulated validators on 1,000 Mbps, with 100 kB in each slot of 0.1 s and `node.cpu`. Three have 0.002, 0.004 and 0.008 cores for good. P2b breaks for 227 of 3,417 gets. All checks of what an answer means hold.

| the starved nodes' answer | why it is true |
|---|---|
| none within the timeout and 0.5 s | the node did not run. The HTTP server says `unresponsive` then |
| `catching_up`; other questions gave the reasons `no_quorum` and `reading_lists` | it reads its peers' packets too late to know that it has all headers |
| another refusal | by reading, `unreadable`: k chunks are in memory, and wait for the codec |

The last two mean "ask again", and *missing* would have been the wrong answer. The checker knows no cause for them, since a shortage of CPU is no fault in its record.
It was left as it is: an excuse would hide the same answers at healthy nodes. What remains is that [starved machines fall behind](../docs/known-issues.md#short-cpu). The machines' own record was not read again.
