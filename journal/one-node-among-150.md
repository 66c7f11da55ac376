# One node among 150 peers

**Problem.** Real peers cannot load a node, since each costs as much CPU as it does. So we knew the capacity of a shared host, and not that of one node in a large set.

**Decision.** [`bench/cpu/peers`](../bench/cpu/README.md#one-node-among-150-peers) plays 153 of 1,000 validators in one process, on the node's own transport, from blocks that were encoded beforehand.
The target was 2.5 times the capacity of 9ef0a9f2. **It is not met.**

These are single runs of 10 s, of development builds. The node, its client and the peers shared four cores of a busy host, where the target is for eight cores of the node's own and 30 s.
A cell has the p99 in seconds until a block was delivered, relayed and receipted, which includes up to 0.1 s of round trip; and the node's CPU-ms a MB.

| MB/s | 9ef0a9f2 | c21ac7ee |
|--:|---|---|
| 20 | 0.18; 23 | 0.16; 22 |
| 40 | 0.21; 19 * | 0.42; 17 |
| 60 | 0.21; 18 | 0.43; 16 |
| 80 | 280 of 800 blocks lost; 15 | 0.46, and 5 blocks not relayed to all; 15 |
| 160 | | 1,510 of 1,600 blocks lost * |

\* Before the peers mirrored the node's uplink. An earlier run at 80 MB/s had a p99 of 1.7 s for delivery, and 144 blocks not relayed to all.

**By the rule, the capacity is 60 MB/s for 9ef0a9f2, and 20 for c21ac7ee.** By delivery and receipts alone it is 60 and 80: at 80 MB/s the newer node's p99s were 0.10 and 0.19 s.
It fails on relays. From 40 MB/s, a subscriber at times gets nothing of a block until it asks, which these do after 0.3 s. That follows a fall of the uplink that the node claims, to about 70 MB/s, probably by its CPU limit.
Real subscribers could move to another provider, and these cannot. We have not shown whether the collapse at 160 MB/s is the node's or the shared cores'.

The peers and the client cost 13 CPU-ms a MB at 80 MB/s, where we had hoped for 2. Between 20 and 80 MB/s, each further MB costs 7; the rest is the polling of 153 sockets.

## On cores of its own

Release builds of 9ef0a9f2 and d85caf12 then ran side by side on a 32-core EPYC virtual machine. Each node had eight cores and a disk, and its peers eight more. A run lasts 30 s, and a row is of one unless it says otherwise.
The third figure of a cell is the network thread's share of a core, in one second.

| MB/s | 9ef0a9f2 | d85caf12 |
|--:|---|---|
| 20 | 0.112; 17.5; 0.19 | 0.113; 15.1; 0.17 |
| 60 | 0.111; 14.0; 0.46 | 0.112; 12.8; 0.31 |
| 80 | 0.111; 12.1; 0.54 | 0.111; 11.2; 0.37 |
| 120 | 0.112; 11.4; 0.63 | 0.113; 10.9; 0.46 |
| 140, three runs: p99 | 0.116, 0.154, 0.340 | 0.189, 0.117, 0.211 |
| 160, four runs: p99, or blocks of 4,800 not delivered | 3,610; 0.117; 2,724; 2,597 | 4,596; 0.179; 2,500; 3,155 |
| 240: blocks of 7,168 not delivered | 6,943 | 6,943 |

**Both carry about 140 MB/s, so the regression is gone, and the ratio is 1.0.** [The mend](a-slower-loopback.md#a-claim-that-starved-subscribers) holds: from 120 MB/s the CPU limits the claim, to about 2 Gbps, and every block is still relayed.
From 120 MB/s on, the host took some CPU from most runs. Both carried 160 MB/s in the one run from which it took almost none.

**Past that rate both collapse, and stay so,** since the peers heed no advice. In the four collapses whose counters we read, the node dropped 95,000 to 194,000 pieces that it could not check, and its downlink's estimate fell to 32 to 365 Mbps. We have not traced the cause.

## What failed

| | result |
|---|---|
| a warm-up of 8 s | The node had not measured its links, and took 2 to 4 s for a block at 16 MB/s |
| all sixteen blocks at the start of their slot, and no resending of lost pieces | A p99 of 2.7 s at 16 MB/s. With both changed it was 0.16 s at 20 |
| peers that always claim 10 Gbps | Once the node claimed less, it sent 8 or 9 of its 15 subscribers nothing unasked, for most blocks. Peers now claim what the node does, which took the median at 60 MB/s from 0.42 to 0.12 s |

To run it on 9ef0a9f2, copy `bench/cpu/peers` and `crates/node/src/bare_transport.rs` there, export `BareTransport`, and delete the peers' `Hello` and the roster's field `public`.
