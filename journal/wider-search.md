# A search that also draws chains and clients

**Problem.** A review aborted every node with one late epoch, and starved a network of four with one
lagging member. More than 100,000 seeds had found neither. The search varied links, disks and liars, but
its chain was perfect: one validator set, slots from the clock, and clients that made only sensible calls.

**Decision.** Everything that a chain or a client can do through the API is now a word of the scenario
language, and the search draws those words. A separate fuzzer of API calls was the other option. It would
have needed its own idea of who is owed what, and its failures could not be replayed on real processes.

The checker needed three ideas, and no more:

- A node that lags, or whose clock has leapt, is not live. It still owes its custody.
- A node is owed a block from when it knows the block's epoch.
- A block that an epoch has superseded has no deadline, and is owed only from custody.

Failed seeds are kept as files and no longer as numbers, since a number means another scenario whenever
the draw changes.

**What it found.** Simulated, with `swell search --seeds 2000000..2001000` on the protocol of that day: 114
of 992 seeds failed.

| seeds | fault |
|---|---|
| 73 | honest nodes banned each other over a superseded header |
| 25 | the rightful proposer was refused, because its slot had a superseded block |
| 9 | over 1,024 gets of absent roots crowded out the gets of real blocks |
| 4 | after the chain jumped two slots or more, the proposer waited up to 3 s for a dead peer |
| 1 | a change in the number of lanes aborted a node |
| 2 | false alarms |

**False alarms.** To see what those faults hid, the first three were patched crudely and 3,000 seeds were run.
The lab itself was wrong in three ways. Its probe counted a block twice if it was published twice. It charged
a proposer's block for older ones that were published again, or whose clients had given up. And it expected
a node whose clock had leapt past a block's retention to remember that the block was invalid.

**Not drawn.** A chain's slot numbers keep to the timetable, so a member lags only by waiting, and it catches
up in one jump. Nobody publishes for a slot that has no block in the plan.
