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
