# Emulated links

Every figure here is from real processes, unstretched, on one 32-core VM that was also compiling.

## The problem

The testnet must cap each validator's wire bytes both ways, with a queue, delay and loss, without
root, for 1,000 processes on one box. That box has about 50 ms of CPU for each node and block, and
the node needs all of it. Whatever the links cost comes out of the measurement. And they must not
flatter us: a packet may be late, but never early, and control traffic pays like everything else.

## Options

Only the last two were built. The first three were ruled out by counting what they do for a packet.

| | for each packet | |
|---|---|---|
| netem | | not in this kernel, and needs root |
| a relay process | twice the system calls, and a third process to wake | at 1,000 x 2 MB, 2 million packets a block pass through one program |
| timers at the sender | a wake-up and a send of its own | a burst that the node sent in one call leaves in pieces |
| `tbf` and nftables | the kernel splits every burst | needs root and has no delay; kept as `--links kernel` |
| **stamps** | a copy at the sender, a heap at the receiver | kept |

With stamps, the sender computes when each datagram *would* have left its uplink, writes that in
front of it, and sends the whole burst at once. The receiver adds the delay, orders datagrams by
arrival, and runs loss and its own cap on those computed times. So the model is the simulator's own
(`lab::links`), and what a queue drops does not depend on when a process was scheduled: a test feeds
one overload to a receiver that runs every millisecond and to one that runs every 500, and the same
101 packets are dropped. Loss is drawn at the receiver, since bursts of it belong to a link and not
to a pair.

The price is that an idle receiver wakes twice, when the datagram really comes and when it is due.
Under `perf` on `scaled`, the link and the lab's other wrappers were about 3% of all samples, not
counting those wake-ups, and the harness with its 250 clients about 2%.

## Does it agree with the kernel?

`swell testnet scenarios/NAME.toml --blocks 7`, with and without `--links kernel`, one run each, at
e544ba0. These scenarios have no delay, so on kernel links the node has its production socket alone.

| | | p50 s | p99 s | download | proposer's upload | CPU ms, a node a block |
|---|---|---|---|---|---|---|
| brief | emulated | 1.895 | 1.993 | 1.13 B | 1.25 B | 134 |
| | kernel | 1.881 | 1.989 | 1.13 B | 1.26 B | 131 |
| brief-storm | emulated | 1.982 | 2.087 | 1.15 B | 1.31 B | 125 |
| | kernel | 1.982 | 2.048 | 1.14 B | 1.30 B | 137 |

The times agree within 2%. The emulator should be a few milliseconds slower, because it charges a
packet's own length at both caps, where a token bucket lets the first two through at once. In
brief-storm, the proposer's own count of its bytes was within 0.01% of the link's, on both kinds.

We expected the kernel's links to cost much more CPU. At 10 Mbps they do not, probably because
bursts are short there. Faster links were not compared.

Three of `scenarios/faults` were also run on both at the same time, once each, a little later. They
have the world's delays, and in the first two, queues overflow. p50 and p99, in seconds:

| | emulated | kernel |
|---|---|---|
| overstated-links | 1.83, 4.01 | 1.82, 4.04 |
| halved-link | 1.53, 3.86 | 1.52, 3.15 |
| partition | 0.83, 0.90 | 0.82, 0.92 |

The tail of halved-link does not agree. It is set by one block, and in an earlier pair of runs, with
24 validators on a busier host, the gap went the other way (3.4 and 5.2 s). That suggests chance in
how the protocol finds the new rate and not a bias of the links, but two pairs do not show it.

## Links as they are

At first every link had a drop-tail queue of 100 ms, and the roster told the truth about it. On separate
machines where neither held, p99 was 13 s, and no scenario had shown it. So the model gained the following.

| | how | what else was considered |
|---|---|---|
| policers | the drop rule of a drop-tail queue, but an accepted packet leaves at the port's speed | a token bucket of its own, which comes to the same number |
| fq_codel | RFC 8290, holding the packets | a formula for each packet's departure. There is none: a later packet can overtake |
| shared bottlenecks, simulated | a mailbox for each, emptied in order by one thread before each tick | a lock on the queue, which would make the history depend on the threads |
| shared bottlenecks, emulated | one atomic word on the board, charged by each receiver when its packet gets there | charging at the sender, whose departures lie up to a second ahead and out of order |
| outages | a two-state Markov chain in time, sampled at each packet | runs of packets, which remain; under those an idle link never recovers |

Traffic between members of one site passes its shared uplink too. That is the harsher reading, and it
makes the floor exact. The floor used to take the least rate in the 4 s after a publish. With rates that
keep changing, that would have excused a block for a change that came after it was due.

Eight older scenarios gave the same plan, history and pairs, byte for byte, before and after. On one
thread, `swell sim scenarios/scaled-storm.toml --blocks 2` took 10.4 CPU-seconds both before and after
(medians of five, run side by side). Under `perf`, the links and the tick loop were 8.8% and then 8.2%.

### Queues and policers beside the kernel's

`cargo test -p swell-lab --lib comparison -- --ignored --nocapture` sends full packets through a kernel link
that carries 1,000 a second, and then through the model at the times at which they really left. *Steady*
is twice the rate for 1.5 s. *Clumps* is 12 packets every 10 ms. *Blocks* is three bursts of 1,000 at four
times the rate. Each cell has the packets passed by the kernel and by the model, in one run.

| the kernel's | steady | clumps | blocks | median delay under steady, ms |
|---|---|---|---|---|
| `tbf`, queue of 5 ms | 1506, 1504 | **1050, 750** | 768, 762 | 4.6, 5.0 |
| `tbf`, queue of 20 ms | 1521, 1519 | 1512, 1510 | 813, 807 | 20.0, 19.9 |
| `tbf`, queue of 100 ms | 1601, 1599 | 1592, 1590 | 1053, 1047 | 100.0, 99.9 |
| nftables `limit`, burst of 10 ms | 1509, 1509 | 1495, 1499 | 777, 777 | 0.1, 0.1 |
| nftables `limit`, burst of 500 ms | 1999, 1999 | 1800, 1800 | 2247, 2247 | 0.0, 0.1 |
| `tbf` as a policer, 10 ms | 1510, 1509 | 1501, 1499 | 780, 777 | 0.6, 0.1 |
| `tbf` as a policer, 500 ms | 2000, 1999 | 1800, 1800 | 2250, 2247 | 0.1, 0.1 |

They agree within 1%, but for one cell. `tbf` needs a burst of two packets on top of its queue, so it
takes seven of each clump where the model takes five. On the shortest queues the model is the harsher.

This kernel refused `fq_codel`, `codel`, `fq`, `sfq`, `netem` and tc's `police` action. **So our fq_codel has
not been compared with Linux's.** It is tested only against the RFCs' rules: the times of its first drops,
equal shares, and a light flow that passes a heavy one.

Whole networks were compared too: 24 validators with the links of `scaled`, and five blocks of 2 MB, once
each. Other work saturated the host, so the real times may be a little long. p50 and p99, in seconds:

| every link | rates declared | simulated | real, emulated | real, kernel |
|---|---|---|---|---|
| queue of 5 ms | true | 1.71, 2.09 | 1.66, 1.84 | 1.58, 1.83 |
| queue of 20 ms | twice | 1.65, 6.77 | 6.46, 6.83 | 6.52, 6.86 |
| policer of 10 ms | true | 1.54, 1.72 | 1.54, 1.71 | 1.54, 1.68 |
| policer of 100 ms | twice | 1.40, 1.51 | 1.41, 1.50 | 1.41, 1.52 |
| fq_codel | true | 1.48, 1.58 | 1.50, 1.61 | |
| fq_codel | twice | 1.52, 1.69 | 1.56, 1.69 | |
| a site of 8, and a path of 15 Mbps | true | 1.70, 2.66 | 1.67, 2.86 | |
| 5% lost, in outages of 20 ms | true | 1.54, 1.74 | 1.59, 1.84 | |

In the second row a block takes either 2 s at most or over 6 s, so the median says only which kind was the
more common. The simulator's tail on 5 ms queues is 0.25 s longer than both real ones; we did not find out why.

The first runs with kernel policers delivered almost nothing. A node sends a batch of packets in one call,
and `tbf` dropped each batch whole, since it was larger than the room for one packet. A bridge in front of
the device now splits them. The comparison above had missed this, because it sends packets one at a time.

### Before links were measured

These are the new scenarios under the controller that believes the roster. All are simulated, by
`swell sim scenarios/NAME.toml --blocks 3`, with `declared = false` removed so that **the roster tells the
truth**. Only `wrong-hints` is as it ships.

| scenario | p50 s | p99 s | target s | |
|---|--:|--:|--:|---|
| real-links | 1.34 | 1.57 | 1.9 | |
| real-links-storm | 1.62 | 1.70 | 2.0 | |
| wrong-hints | 2.57 | 9.86 | 1.9 | all 747 pairs are late, and P5c is broken |
| shifting-links | 1.45 | 2.87 | on time | none is late: a halved downlink has a floor of 2.56 s |
| shared-links | 1.62 | 2.57 | 2.0 | 202 pairs are late |
| fast-rounds | 0.154 | 0.232 | 0.28 | |
| five-regions | 0.272 | 0.314 | 0.38 | |

We expected short queues and policers to hurt by themselves. With true rates they do not; it is wrong rates
and shared links that do. The search agrees. Of seeds 4,000,000 to 4,001,000, 39 broke a promise, and every
one of those passed once its roster told the truth.

## Across machines

The plan was a relative stamp, "hold this for so long", which needs no common clock. But the node
fills a 1,500-byte packet to the last byte, so any stamp would have IP split every chunk in two. For
another machine, therefore, the sender does use timers, in runs of half a millisecond, and the
datagram leaves as it is. Its delay counts from when the receiver reads it, which can add up to one
of the node's ticks (2 ms) to each hop. Two harnesses in namespaces joined by a veth pair at MTU 1500
ran `faults/partition.toml` with a p50 of 0.835 s; one harness, a few commits earlier, gave 0.83 s.

## The harness must not be what is measured

Hashing what 1,000 clients receive would mean hashing 2 GB at the very moment that every node is
rebuilding. The harness made the bytes, so each client compares the pieces of its response as they
come, and hashes only a response that differs. From a node's "available" event to the last byte
compared took 0.5 ms at the median on brief, and 20 ms for 16 MB on a saturated host.

## What went wrong

- Clients were to ask for a block just before its publish. That would have put a second root into
  every traffic window, and so let a proposer be excused by its own counters, whatever its link said.
  They now ask just after the publish call has begun.
- The last audit had one second before the run ended, and a missing chunk is retried for five, so
  it could never have failed. The run now waits for it.
- A window's timer could fire after the next publish had begun. With the same proposer, its own
  count and its link's were then read in mid-burst, and in `faults/retention.toml` once differed by
  3%, which broke P4. Ended windows are now closed before a publish starts. The limit is unchanged.
- `nice` did not protect timings from a compiler in another terminal: Linux shares the CPU between
  sessions first. With a third of the cores, 1,000 nodes were still redialling each other after
  70 s; with most of them they were ready in 8 s. The harness judges saturation from the whole
  machine's CPU for this reason, whoever is using it.
