# The transport: QUIC, told to keep quiet

## The problem

On a 100 Mbps link every 1% of wire overhead is some 14 ms of a 16 MB block's time. The protocol
acknowledges, resends and paces by itself, so all that it needs from a transport is identity and
encryption. We did not want to write a handshake, so we took QUIC's DATAGRAM frames, and drive
`quinn-proto` from one thread. But DATAGRAM frames are acknowledged too, and a validator's traffic is
spread over dozens of links, each with a packet every 10 to 40 ms. That is the worst case for
delayed acknowledgements.

## Options

Real QUIC in virtual time: 2,000 packets of 1,417 bytes one way, and a small answer to every eighth.
Each cell is the wire bytes beyond 67 of framing for each packet (the protocol and the simulator
charge 66), and the UDP datagrams beyond our own
2,250. The last column has a 100 ms round trip, and the others 2 ms.

    git checkout 7645249 && git apply experiments/transport/options.patch
    WITHOUT=extension,slow,lazy cargo test -p swell-node --lib quic_adds -- --nocapture

| a packet every | 1 ms | 12 ms | 12 ms, 5% loss | 40 ms, 5% loss |
|---|--:|--:|--:|--:|
| quinn's own acknowledgements | 1.74% (757) | 2.39% (1,009) | 2.49% (1,051) | 5.15% (2,223) |
| the ACK-frequency extension, 1 in 64 | 0.02% (4) | 1.32% (506) | 1.48% (578) | 5.13% (2,220) |
| **that, and timers run only after a send** | **0.02% (2)** | **0.15% (4)** | **0.16% (4)** | **0.13% (8)** |
| that, and instead a clock 32 times slow | 0.02% (4) | 0.03% (6) | 0.03% (6) | 0.06% (10) |
| all three | 0.02% (2) | 0.02% (4) | 0.03% (4) | 0.05% (8) |

The plan was the extension with a long delay. It fails on slow links, because quinn cuts any delay
that is asked for to the round trip or 25 ms. So a settled connection's timers run only just after it
has sent. QUIC then never wakes the thread, and a wake-up costs as much as seven packets
([cpu.md](cpu.md)). The price is our own idle timeout.

At first we also gave `quinn-proto` a clock that ran 32 times slow, so that 25 ms became 0.8 s. We
took it out again. These are the packets' share of the wire bytes, and the datagrams, from
`cargo test -p swell-node --lib quic_adds -- --nocapture` (real QUIC, virtual time):

| a packet every | 1 ms | 12 ms | 12 ms, 5% loss | 40 ms, 5% loss |
|---|--:|--:|--:|--:|
| the slow clock, at 05bb6dd | 95.48% (2,255) | 95.47% (2,257) | 95.47% (2,257) | 95.44% (2,261) |
| the true clock | 95.48% (2,255) | 95.35% (2,257) | 95.34% (2,257) | 95.37% (2,261) |

It saved no datagram and 0.13% of the bytes at most, or 2 ms of a 16 MB block at 100 Mbps. For that,
every duration that QUIC saw or told a peer was false. We still rely on two things that quinn does not
promise, so its version is pinned: it does not pace a window above 2^32, and it counts a queued
datagram as its length and one `Bytes`.

The result is 95.4% efficiency, where bare UDP has 97.1%. QUIC's 23 bytes are the flags, a 2-byte
connection id, the packet number, the frame's header and the tag. An id of no bytes would save 0.14%,
but two crossed dials would then be indistinguishable.

A handshake with raw Ed25519 keys and X25519 takes 3,880 wire bytes in all, most of it QUIC's
compulsory padding. A connection at rest takes 19 KB (`memory_per_connection`, in the same patch).

## CPU, at its best

Two real nodes on loopback with 16 MB blocks, on a shared Xeon, one run each. This is both network
threads, with the protocol and its hashing: `bench/experiments/transport/pair target/release/swell 100 2000`.

| link | tick | ms for each MB sent and received | datagrams a system call |
|---|--:|--:|--:|
| 100 Mbps | none | 8.2 | 14 |
| 100 Mbps | 2 ms | 8.5 | 14 |
| 100 Mbps | 8 ms | 5.7 | 16 |
| 500 Mbps | 2 ms | 4.9 | 17 |

The machine was busier for the first two rows, so read no more than a range from them. In a swarm of
250, bursts have only 1.2 to 2.6 datagrams. Moving 16 MB through the HTTP API took 5 to 7 ms each way
at best, and 10 to 30 ms on the busy machine.

## Narrow paths

QUIC starts at 1,200 bytes and probes upwards, which would split every chunk of a connection's first
block. Its black-hole detector reads runs of losses, and needs the prompt acknowledgements that we
had just removed. So a path starts wide, we undo quinn's verdicts, and the sender simply asks whether
its longest datagram arrived. In virtual time, a path of 1,280 or 1,420 bytes loses fewer than 20 of
its first 500 chunks. We did not build the other way.

## What went wrong

- **A thousand processes never came up.** Each started 96 dials at once. Handshakes waited longer for
  a core than their 2 s timeout, and were begun again: after 100 s, key exchange still led the
  profile. Dials now start four at a time, 10 ms apart, and waiting for a core earns no credit. On
  the same shared machine the network then settled in 12 s.
- **A good connection was dropped after 4 s** if the packet that confirms a handshake was lost and
  nothing else was sent. The test of crossed dials under loss found it.
- **A path that narrowed later was not noticed in time**, because the receiver answered from
  datagrams that were a minute old. It now answers from the last second.
- **One dial in a hundred was lost in a flood.** The flood test failed 3 times in 400 runs (real QUIC,
  virtual time). quinn gives a Retry a random identifier without checking that it is free. Ours have
  two bytes, so it was sometimes a live connection's, which then swallowed the dial. A Retry's now
  has eight, and the same test, unchanged, passed 1,000 times in 1,000.
