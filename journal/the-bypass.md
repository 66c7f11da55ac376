# The bypass

**The problem.** After [runs and lent connections](runs-and-lent-connections.md), a node moved 2.33 to 2.44 Gbit/s at 7.2 CPU-ms a MB. The goal is 5 Gbit/s at 5.
**It now moves 2.7 to 3.1 Gbit/s at 5.5 to 6.1 on the EPYC, and 4.1 to 4.5 at 5.4 to 5.9 on a whole Xeon. So neither goal is met.**

**The measure** is the workload of `bench/throughput/run.py`: four validators, 40 blocks of 16 MB, two at a time, data in memory.
*EPYC* is a quiet virtual machine of 32 cores with AVX2. *Xeon* is eight cores of a busy host with GFNI and AVX-512. Four nodes fill those, so only CPU time means much there.

## The roofline

For each published MB, a node sends and receives 555 packets, codes the block once, saves 1.27 MB, and passes it through HTTP once. These are CPU-ms a MB on the Xeon.

| | floor | 6d2dd3fe | now | what the floor is |
|---|--:|--:|--:|---|
| packets | 0.65 | 3.86 | 2.02 | with warm caches, 1.16 µs each: UDP 0.24, AES-GCM twice 0.46, hashing 0.28, two copies 0.19 |
| coding | 0.70 | 1.78 | 1.52 | [butterflies, hashes and passes](coding-in-bands.md#the-roofline) |
| saving | 0.09 | 0.79 | 0.62 | one copy. The rest is the kernel finding pages of 4 kB |
| HTTP | 0.08 | 0.36 | 0.31 | one copy out, and two in |
| all | 1.5 | 6.8 | 4.5 | |

The rate is bound by waiting, and not by the sum. With two blocks on their way, 5 Gbit/s leaves each 51 ms.

| EPYC, ms | floor | 6d2dd3fe | now | what the floor is |
|---|--:|--:|--:|---|
| upload | 8 to 12 | 12 | 11 to 12 | the same client, and a server that only reads |
| encoding, after the last byte | 4 | 13 | 13 | two passes on eight threads. Inside the node it takes 9 |
| travel | 3 | 37 | 24 to 32 | a receiver's packets at their floor, on four threads |
| rebuilding | 4 | 17 | 10 to 13 | as encoding |
| download | 5 | 8 | 8 to 9 | a server that only writes |
| the client's calls, its comparing, and its wait for the slowest of three | | | 12 to 15 | |

So the client alone takes about 30 of the 51 ms on that machine. There a round trip between two threads takes 71 µs, and one core copies 11 GB/s.

## Leaving QUIC

The earlier entry expected 1 CPU-ms a MB from packets outside QUIC, and kept QUIC. That counted only quinn's own functions.
But quinn's interface also caused two copies and an allocation for each packet, and its state tied each connection to one thread. So each chunk crossed four cores' caches.

Three ways were weighed.

- *QUIC packets of 48 kB, cut into datagrams by us.* One lost datagram would lose 33, and quinn's MTU is fixed for a connection. Not built.
- *Leaving the cipher out of quinn,* to be run by other threads. The copies and quinn's state would stay. Not built.
- *Sealed datagrams beside QUIC,* under keys that its handshake exports. This is [the bypass](../crates/node/src/transport/bypass/mod.rs).

Its price is a record format of our own: a counter, a key for each 2^23 datagrams, and a replay window. The handshake, the cipher and the key derivation are still the libraries'.
It replaced lending, with its recalls and its late reports of overhead. 6d2dd3fe has that code.

A helper now reads a burst, decrypts it where it lies, copies its chunks into one allocation, and hashes them, all in one cache.

QUIC no longer sees these packets, so it cannot notice that they are lost. The first version therefore asked the peer whether any had arrived.
An audit put a firewall between two nodes that passed a tenth of them, and 12 MB at 100 Mbps took up to 8 s in place of 1.2. The peer now counts them.

## What each change gains by itself

`bench/experiments/data-path/bypass-switches.patch`, on 7164ea06, has the switches and timers. Each figure is of one run, unless it is a range. Like runs on the EPYC differ by a tenth in their rate.

| change | machine | gain |
|---|---|---|
| the bypass | Xeon | packets 3.86 to 1.98 CPU-ms a MB |
| the same | EPYC | packets about 3.5 to 2.4 CPU-ms a MB, travel 37 to 30 ms, and 2.4 to 2.5 Gbit/s |
| a rebuild's first pass while its originals arrive | EPYC | rebuilding 16 to 11 ms, for 0.15 CPU-ms a MB more |
| ten tasks for that pass and not 23, with three helpers | EPYC | coding 2.43 to 2.2 CPU-ms a MB. Each task wakes up to three of the pool's threads |
| any helpers at all | EPYC | 2.1 to 2.8 Gbit/s, for 0.4 CPU-ms a MB more |
| reading an upload 256 kB at a time | EPYC | 1 to 2 ms |
| the seeder goes on at the first reports, and not 5 ms later | Xeon | travel 5.6 to 1.5 ms at 100 kB, and 8.3 to 3.7 at 1 MB. Its sooner reviews of the budget came with it |
| a short block's proofs before its chunks | Xeon | 2.4 to 3.1 packets a system call, in the same runs |
| no surplus from 50 kB on, and a higher limit on requests | Xeon | at 100 kB, 2.35 to 1.22 times the block on the wire. The slowest block fell from 324 ms to 12 |
| a report half way, between two validators | Xeon | travel 61 to 19 ms |
| a fifth of parity from 900 kB on | | 1 MB is saved 1.29 times, and not 1.37 |
| smaller packets in memory, the tree's levels hashed side by side, fewer allocations in the feeds | | not measured by themselves |

The early rebuild needs one lane and a fast local network, since only there do all the originals come. The four rows after the upload's apply only on such a network too.

Without receive offload the Xeon went from 7.2 to 5.8 CPU-ms a MB, and from 3,434 overflows of the socket to none. With a socket buffer of 416 kB it went from 6.1 to 5.2.

## What did not help

| tried, on the EPYC | result |
|---|---|
| declaring links of 25 or 40 Gbps | the same rate, so the estimates do not bound it |
| two helpers, or eight | the same rate. Eight cost 0.2 CPU-ms a MB more |
| five coding threads, or two | 0.2 and 0.6 CPU-ms a MB less, at a rate 7% and 10% lower |
| pinning threads to cores | 2.4 to 2.8 Gbit/s, and 3.3 once, with every thread placed by hand |
| short time slices for the network thread; the batch policy for the others | within the noise |
| acknowledging after 256 or 512 packets, not 128 | 17,000 and 220,000 false losses, since an acknowledgement covers only 256 |
| ticks of 60 or 400 µs, turns of 1,024 packets, acknowledgements through the bypass | within the noise |
| larger HTTP buffers | 1 ms less for a download, and the same rate |
| a sixth of parity, and 180 kB at least | two scenarios then broke a promise, one of them by 0.02 s. So blocks under 900 kB keep what they kept |

Datagrams over 1,500 bytes were not built. The measure's MTU rules them out, as most paths do.

## Results

These ran on one instance of the EPYC, but for the second row. [The release's figures](figures-of-wire-version-3.md#where-the-link-is-no-limit) have a disk, one core, and the other sizes and interfaces.

| | Gbit/s | CPU-ms a MB | memory, MB |
|---|--:|--:|--:|
| 02005d91, one run | 0.75 | 12.6 | 344 |
| 6d2dd3fe | 2.33 to 2.44 | 7.2 to 7.3 | |
| now, three runs | 2.70 to 2.81 | 5.9 to 6.1 | 202 to 229 |

Another instance gave 2.85 and 3.06 Gbit/s, at 5.5. With one core each, the same nodes take 4.1 CPU-ms a MB, so threads cost nearly a third of the CPU time.

These took turns on all 32 cores of the Xeon, while it was idle.

| | Gbit/s | CPU-ms a MB | upload, encoding, travel, rebuilding, download, ms |
|---|--:|--:|---|
| 02005d91, two runs | 0.58, 0.63 | 15.0, 14.5 | 8, 17, 213, 19, 4 |
| 6d2dd3fe, two runs | 2.95, 2.78 | 7.2, 7.6 | 8, 7, 50, 7, 5 |
| now, five runs | 4.12 to 4.51 | 5.4 to 5.9 | 7, 6, 26, 6, 5 |

Travel is half of a block's time there. On eight of those cores, three runs gave 2.9 to 3.3 Gbit/s at 4.0 to 4.5 CPU-ms a MB.

Blocks of 100 kB went from 0.11 to 0.24 Gbit/s on the Xeon, and from 0.10 to 0.16 on the EPYC. Two at a time, they are bound by the 5 ms that each takes.
Through the handle they did not gain. In the run that was traced, one node took its link for 300 Mbps, kept the usual limit on requests, and declined 336 packets.
The handle at 128 MB went from 0.86 to 3.5 Gbit/s on the Xeon. Why it had been slower than HTTP was not traced.

## What bounds it now

- **The network thread** takes 13 ms for each block, which is half of its travel. It still keeps records for each chunk, and its profile is flat: no function has a twentieth.
  The next step is a run that stays one value from the scheduler to the socket, and from the socket to the codec.
- **Waiting for a core.** On the EPYC, helpers and coding threads waited about as long as they ran, though most cores were idle. Its kernel packs light threads together. Pinning them did not cure the rate, and why is not known.
- **Coding** is two fifths of the CPU time there. Every node must compute and hash all the parity, to know that a block is valid.
