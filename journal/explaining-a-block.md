# Explaining a block

**Decision.** The protocol keeps a small record of each retained block, as it keeps counters: parts write to it, and none reads it.
`swell explain` turns it into phases, lanes, steps and one inferred bound.

## The problem

The simulator could say why a block was late, and a live node could not. It logged that a block had not arrived, and never that it came.
The debug log has the decisions, but is off when the late block comes.

| option | why not, or why |
|---|---|
| Keep the debug events in a ring | Nothing in the core changes. But they have no chunks, so no lane has any progress, and they are formatted on the network thread. |
| Watch the packets in the driver | It would repeat the table of aliases, count unchecked chunks, and never know why a lane moved. |
| Take counters before and after | Overlapping blocks would share the blame. |
| Keep it in the transfer | A transfer leaves memory within seconds, and a recipe is another transfer. |
| **A record in the context, beside the counters** | Most steps are signals or outputs that pass through there anyway. A chunk costs one lookup. It can be tested in virtual time. |

A record names four peers for each lane and 32 repairs, and counts the rest. It has about 2 kB with 16 lanes, and there are records for 8,192 slots at most.
Its cost does not show: one simulated block of `tidewater-storm` took 241 s of CPU and 2,156 MB before, and 236 s and 2,159 MB after.

## Is the bound right?

It is a guess from one node's view, so we made each cause in turn and asked every node. Real, 16 validators on one busy host, with ceilings of 60 Mbps; one block each.

| made | said |
|---|---|
| one downlink of 12 Mbps | `downlink` there, 2.8 s; `downlink` at the other 14 too, 0.6 to 0.7 s; `uplink` at the proposer |
| a proposer's uplink of 8 Mbps | `upstream` at all 15, and `uplink` at the proposer |
| a recipe, with one cache empty | `downlink` there, 583 ms, after "it needs 2296 parity chunks"; about 80 ms elsewhere |
| two providers frozen | their lanes move after 81 and 88 ms; `stall` and `providers` at the two themselves |
| the proposer killed halfway | `stall` at all 15 |
| a restart, and then a get | nothing but the header; then `disk` |

**We got two wrong.** A block that had filled the downlink and then stopped was blamed on the downlink, since the rate was taken only up to its last chunk. And a
slow node blamed "other blocks" for the wait behind the block's own recipe.

It cannot tell a slow proposer from slow relays, which is why it says to ask the proposer. A link whose estimate only says "at least" is never called full.
