# Path MTU: two sizes, judged by UDP datagrams

## The problem

On IPv6 at an MTU of 1,492, blocks took 11 s or never came, and the node counted no narrow path.

A chunk's UDP payload is 1,440 bytes, and that path carries 1,444. The old check asked the peer whether
a *frame* of a chunk's length had arrived, and it had. But quinn adds an ACK frame to some datagrams,
and pads the rest of that burst to the same length. Those bursts were lost whole. Three more faults were
of the same kind:

- A "yes" was trusted for 4 s, whatever happened in that time.
- The kernel's `EMSGSIZE` was only counted, and quinn-udp tells the kernel to ignore a route's MTU.
- A fragment of 1,168 bytes left only 40 for an ACK frame at an MTU of 1,280 on IPv6.

## The decision

quinn has no call that lowers a live connection's MTU, so we cannot keep a datagram under a measured
limit. A path therefore has two sizes. It carries the longest datagram that quinn may write, or its
packets are split into frames of at most 1,000 bytes. All evidence from acknowledgements is about UDP
lengths. `transport/path.rs` lists the evidence.

On IPv4 the longest datagram is now 1,464 bytes, not 1,472, or every PPPoE link would count as narrow.
The price is that the protocol's acknowledgement no longer rides on a full chunk. It never did on IPv6 or in
the simulator, and the plain case below did not change. On IPv6, 1,444 is not possible: quinn reserves 32
bytes, and a chunk's packet has 1,417.

The socket now enforces a route's MTU. Datagrams of up to 1,232 bytes are exempt, since ICMP can be forged. With a
route that wrongly claimed 576, 8 MB blocks took 0.83 to 0.93 s.

## Measurements

All are real processes in network namespaces, release builds, on three cores of a busy machine, with no added delay.
Delay and random loss are covered only by the unit tests, in virtual time.

Four validators at 100 Mbps, 8 MB blocks. One validator's MTU changes 0.25 s into every fourth block. It goes from
1,500 to each of 1,280, 1,492, 1,400, 1,488, 1,470 and 1,499, and back between them: 48 blocks a run. The old
build ran only the first 16. The slowest block, in seconds:

| where the limit is | IPv4, old | IPv4, new | IPv6, old | IPv6, new |
|---|--:|--:|--:|--:|
| the interface, and ICMP to the peers | 3.50 | 1.17 | 6.59 | 1.32 |
| a silent router, both ways | 4.00 | 1.19 | 9.97 | 1.35 |
| the same, inbound only | | 1.22 | | 1.30 |
| the same, outbound only | | 1.22 | | 1.24 |
| the route | | 1.37 | | 1.15 |

`bench/real-network.py`: 16 validators at 12.5 Mbps, 2 MB blocks. The slowest pair of one run, in seconds. The final
build ran three cases at once, the other two ran side by side.

| case | old | first version | final |
|---|--:|--:|--:|
| plain | 1.61 | 1.61 | 1.67 |
| pppoe | 1.62 | 1.60 | 1.65 |
| ipv6-hole | 1.70 | 1.67 | 1.64 |
| ipv6-pppoe | over 3.8 | 1.71 | 1.66 |
| mtu-change | 2.66 | 2.92 | 1.84 |

## What went wrong

- **Passive detection alone was too slow.** A peer that receives nothing acknowledges nothing, so each hop waited for
  timeouts: 2.92 s in `mtu-change`. Letting one acknowledgement prove three losses gave 2.05 and 2.24 s. A query after
  the first chunks on an idle path gave 1.56 to 1.84 s in four runs.
- **That query first relied on QUIC's ACK riding on the reply.** With load both ways the ACK rode on a lost chunk, and 80 of
  1,000 chunks arrived in the first second. The reply now gives the answer itself.
- **Probing after two losses cost too much:** 0.33% overhead at 5% random loss, against a limit of 0.3%. Splitting for one round
  trip is cheap, so splitting and probing both begin at three.
- **The first probe proved nothing.** One frame cannot fill a datagram, so a probe has two. quinn sent the short second one
  by itself, and the peer said yes. The short frame now goes first, and does not count.
- **Late acknowledgements undid the kernel's refusal.** They were for datagrams from before the change. Only a full-size
  datagram reverses a refusal now.
- **A new test asked too much.** It expected no loss from one second after the change. Where a bare chunk still fits, the first
  datagram that is too long may come at any time. There the test bounds the whole loss, to a quarter of a second's packets.

## What remains

- On IPv4 at 1,469 to 1,491, and on IPv6 at 1,489 to 1,499, chunks are split although most would fit. That is 5% more bytes.
- A path that has recovered is probed only after 64 split packets, and not while the node's cap leaves no room. In `mtu-change`,
  5 to 8 of 15 paths still split two blocks later. An MTU from ICMP lasts until the kernel forgets it.

## Names with addresses of both families

A node took turns among a name's addresses at every dial. With only one family, every second dial then waited 2 s for nothing.
It now skips addresses for which the kernel has no route, and moves to the next only after a failed dial. An IPv6-only
validator is ready in 1.5 to 1.6 s, with or without A records.

## A sample that never ended

Where only bursts with an ACK frame were too long, finding that out lost 138 to 273 packets, and the test failed now and then. A trace showed why: ACK frames grew by a byte at a time,
and each longer datagram replaced the sample. Keeping a sample that was as long as a lost one gained nothing, since the first sample was replaced too.
A longer datagram is now a further sample, and 400 runs lost 93 to 168. That uncovered a second fault: a late acknowledgement, of a datagram from before the MTU fell, undid the decision.

## Reordering on a narrow path

A connection kept four incomplete packets. At an MTU of 1,280 every chunk has two fragments, so a path that reorders pushed chunks out before their second half came, and reordering became loss.
The bound is now on fragments: 64, which four of the longest packets could already hold. So a hostile peer can pin no more of them than before.

Five real nodes at 100 Mbps sent blocks of 2 MB through a relay that added 30 ms. It then narrowed the MTU to 1,280, held a tenth of the packets for up to 30 ms more, and repeated a tenth.
Each build had six runs, three at a time and in turn, on a busy machine. Before the change of path a block took 0.3 to 0.6 s.

| the slowest node, s | four packets | 64 fragments |
|---|---|---|
| the block that met the change | 3.4 to 5.2 | 1.1 to 1.8 |
| the next three | 1.1 to 2.5 | 0.4 to 1.4 |
