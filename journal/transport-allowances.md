# What peers and strangers can make the transport do

## The problem

A review showed two attacks. One key with no stake sent path questions, whose answers were 13 times as
large and were charged to the proposer's cap. And a host with no key collected every stateless-reset
token, and then cut honest links.

We wrote a QUIC client that keeps none of our rules, and found more of the same kind. Pings, changes of
address and handshakes by a valid key were all answered without limit. A forged Version Negotiation or
Retry needed only a two-byte identifier to end a handshake. One address could spend the replies that
were meant for the whole roster. Nine tests in `transport/tests/hostile.rs` failed. In them (real QUIC,
virtual time), one key's questions drew 36.9 MB in 5 s, and now draw under 24 kB. With 300 keys and a
flood of strangers, a proposer's bucket of 50 kB + 25 kB/s fell to -2.8 MB, and now stays above zero.

## Bytes

| option | verdict |
|---|---|
| limit each kind of answer | QUIC has too many, and a new release of quinn may add one |
| let QUIC send only along with our packets | a peer can still swell each of them to 1,200 bytes with a PATH_CHALLENGE |
| forbid changes of address | it removes one way, and a NAT that forgets a mapping would then cost the connection |
| **measure each datagram as it leaves, and drop it if the excess cannot be paid for** | one rule in one place; to QUIC it is loss |

An allowance for each key is not enough, since 300 small allowances exceed a proposer's whole bucket.
So the bytes must also fit the cap before they leave, and there are three priorities. Up to 32 bytes
with each packet are exempt, so that no shortage can hold back an ordinary link's packets.

Real processes, 16 validators of which 4 attack, 2 MB blocks, one run each on a saturated host:
`swell testnet scenarios/faults/NAME.toml`.

| | p99 before | after | proposer's upload before | after |
|---|--:|--:|--:|--:|
| `path-questions` | 7.07 s | 0.57 s | 13.16 x the block | 1.37 x |
| `handshake-churn` | 0.85 s | 0.73 s | 2.36 x | 2.21 x |
| `reset-tokens` | 0.76 s | 0.61 s | 1.95 x | 1.62 x |

Only the first broke a promise before. Collecting every token took minutes, which is longer than a
scenario lasts, so it is the unit test that shows that attack.

## Resets

| option | verdict |
|---|---|
| identifiers of 8 bytes | 6 more bytes in every packet, or 0.4%, out of the 12 that a chunk leaves over IPv6 |
| no resets | peers would learn of a restart only from a timeout |
| a new key for each life of the process | the same, and tokens could still be collected while their identifiers are free |
| **the token covers the peer's address** | no bytes, and a restart is still noticed in one round trip |

It must be the address with which the connection began. A peer with a key could otherwise claim to have
moved to a victim's address, and be sent tokens for it when it moves back. The price is that a peer whose
NAT has moved it learns of a restart from a timeout.

## One packet, one datagram

QUIC used to put several short packets in one datagram, and the protocol's count of bytes was lowered
afterwards. Now each has its own. With 8 real nodes, 100 ms slots and 40 blocks each of 10, 1,000 and
20,000 bytes, the sum of `counters.sent_bytes` in `/v1/status` was between 0.9999 and 1.0031 times
`counters.transport.sent_bytes` at every node. We did not measure what the extra datagrams cost.

## Versions

TLS picks the highest common version from the ALPN names. If there were none, it would fail with the
same alert as for another chain, so every node also offers a version 0 that means "this chain, and
nothing in common".

We made a second build that also spoke a version 2, in which four bits of each packet's first byte
are inverted. Eight real nodes were upgraded to it one at a time, with a 4 MB block after each restart,
on links declared as 100 Mbps. The last node had each block after 0.37 to 0.46 s (0.44 and 0.75 s before
the first restart), and nobody was banned. That was a trial by hand, and is not in the tests.
