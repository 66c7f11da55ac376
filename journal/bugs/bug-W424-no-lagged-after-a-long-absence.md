# W424: blocks that expired unheard raised no `lagged`

**Found by** the test of the clients, on real processes.

**How it showed.** A node was cut off or paused for over a retention. Its readers of events got nothing for 67 certified blocks.

**Cause.** Only an equivocator's third root raised `lagged`. The feed knew of the absence, and the events did not.

**Fix.** The network thread raises it by [the feed's rule](bug-W423-a-straggler-expires-in-an-absence.md), once the node hears its peers again.

**Test.** `tests/run --bug W424`.
