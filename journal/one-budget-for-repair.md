# One budget for repair

A large set that had been short of CPU stayed down after the shortage. Every repair took silence for a failed or lying peer and asked more peers, and on full cores that made more silence.

All figures are from real processes on one shared machine, unless marked. What its cores carried varied by a third from minute to minute, so single runs differ widely.

## The load

136 validators on nine cores, with links of 10 to 20 Mbps, carry 120 kB every 333 ms. From second 4 to second 12 they have two cores. A pair is *late* if it takes over 2 s or its block is refused.
The figure is the share of late pairs among the blocks from second 15 to 20.

**The roofline.** With no shortage the processes use about eight of the nine cores, or 60 ms a second each. A node then sends about 550 pieces in 250 bursts, and 300 packets of messages and acknowledgements, so a send and its read cost about 0.1 ms.
That leaves room for under 100 more packets a second, until longer turns make each cheaper. After a shortage, one node asked for 150 Finds, 240 Loads and up to 330 Watches a second, and each has an answer and an acknowledgement.

## Three loops

1. **Questions.** Searches, lookups, rescues, races and reports of load each had a limit of their own, by the link's rate or by none.
2. **The pacer.** With the questions limited, the set still stayed down, and each node sent a steady 380 kB/s on an uplink of 1,900. A turn may send 12 ms of the uplink. A thread that waits for a core has about 17 turns a second, and so used a fifth of its link. The backlog kept the cores full.
3. **Blame.** After a shortage every node had charged an honest provider with withholding. For a minute it then sent larger margins, and asked substitutes for lanes that were on their way.

A shortage of 30 s showed two more. A node that stalled for a second read all its links' lists again, 30 a second. And once round trips passed the 2 s of a dial, handshakes failed and were repeated: 100 kB/s of them after the shortage.

## The design

[`repair.rs`](../crates/live/src/repair.rs) owns one budget, and [the protocol](../docs/protocol.md#7-when-that-is-not-enough) has its numbers.

- **Each kind has its own rate.** With one bucket, the parts that run at each tick would leave nothing for those that run at housekeeping, and a liar could choose which defence starves.
- **Useful pieces raise the rates.** The load does not say how large a host is, and the pieces do. Messages earn nothing, so repair cannot pay for itself.
- **It needs a load and a queue.** With no CPU reported it never binds, so simulations without `node.cpu` are unchanged. Six scenarios gave the same summaries, byte for byte.
- **Starved peers count.** An idle node is limited if a peer says that its cores are full, and the median of a random sample of round trips agrees.
- **Waiting for the budget is no evidence.** Custody is told that such a fetch is queued, so it does not give the block up.

## What each change gains

|build|late pairs, %|
|---|---|
|release 0.2.0|100 in four runs, and in one with 100 kB|
|the budget, with its patience and its excuses|92|
|the pacer's longer queue|60|
|both|0.1, 0, 0.3, 0|
|both, beside [windows for full cores](../crates/live/src/links/cpu_windows.rs) and longer ticks|44, 22; and 21 with those windows off|
|the same, binding only while packets queue|0; with bursts of 90 kB at most 31, 0, 0.0; and with 100 kB blocks 100, 100, 0|

The run with 44% was beside one with no shortage whose p99 was 1.45 s, so the machine was slow then. In the two runs with 100%, compilers filled the machine and some pairs were late before the shortage.
There the median pair took 3.4 and 6.4 s and at most 0.3% were undelivered, where the release lost 36%. The kinds of the budget were not told apart.

|another shortage|late pairs, %|
|---|---|
|a third of the nodes on one core|100 with no budget; 1.3 and 0 with it, and 100 while compilers filled the machine|
|two thirds on two cores|41 and 100 with the budget by a node's own load; 0.4 once starved peers count|
|all on four cores|31, 0|
|150 kB blocks|10, 70, 34|
|all on five cores for 30 s|99, 100, 97|
|all on two cores for 30 s|55, 100, 100|

With two thirds starved, each idle node had sent 250 Finds, 150 Loads and 220 Reserves a second. Limiting handshakes cut their bytes after the long shortage from 100 kB/s to 40, and limiting comparisons cut those from 28 a second to 8. Neither changed the figure.

**Beside liars,** simulated: three of 24 validators have 0.012 cores each, and a third of the set claims all and sends nothing. Without the budget 14 of 180 pairs never came. With it all came within 3.7 s.

**The floors,** simulated, with every node held at them for the whole run: 34 of 37 scenarios of faults and attacks kept their limits. `sleeping-providers` took 4.8 s and `subscribe-and-withhold` 3.6 s, for 2.8. `empty-promises` took 8.5 s, and its last block had not reached everybody when the run ended.

## What failed

- **The pacer's queue first grew by up to 60 ms, from a load of 0.5 on.** With 1 MB every 100 ms among 40 on links of 100 Mbps, that took the p99 from 0.44–0.52 s to 1.87 and 0.55. Asking for a load of 0.75 and a queue left 0.87, 1.14 and 2.43, against 0.46, 0.53 and 0.68 with no longer queue.
  The extra burst is now 90 kB at most, which gave 0.52 and 1.07. Right after those, a build with none of these changes took 3.13, so this machine cannot settle it.
- **No prompt acknowledgements for messages** halved the bare acknowledgements, from 180 a second to 75. Late pairs were 2% with it and 0% without, so it was left out.
- **The median of smoothed round trips** stayed over a second for 8 s after a long shortage, since idle links have few samples. Each link now gives the lesser of its average and its last sample.

## What stands in the way

- **The figure holds only where the cores have room after the shortage.** This load takes about nine tenths of them, and a neighbour can take the rest.
- **A set that is near its limit drains a backlog slowly.** After 30 s on five cores, the p99 of new blocks was still 8 to 9 s six seconds later. In the last such run every accepted block came within 17 s. In the one before, 0.3% of the pairs had not come when it ended, and that was not traced.
- **Two cores do not carry 136 idle nodes.** With nothing published, their round trips grew to 6 s in 30 s. Probes, lists of links, signing's questions and the clients' repeated gets are outside the budget.
- **The callers' older brakes remain:** those for many lanes, and the search's test for a backlog. They bind on full links with idle cores, where this budget does not.
- **Links were not shown to stay bounded.** Among 136 a node has 127 of 135 in any case. The gate and its ceiling have unit tests only.
