# C11: padded datagrams and withheld acknowledgements pin memory

**How it showed.** With datagrams padded to 65 kB, one block of 16 MB took 785 MB. Sixty keys that asked and acknowledged nothing took a node from
20 to 261 MB.

**Cause.** Limits counted chunks and messages, and not the memory behind them. A chunk is a slice of its datagram, and a `Holding` is a bitmap of up to 8 kB.

**Fix.** Those two, and the other instances that were found by reading:

| what was pinned | now |
|---|---|
| a datagram, by its chunk | none of over 1,472 bytes is read, and a piece is copied if its datagram or its joined packet has over 128 bytes more |
| sets, in a link's queue | requests are declined from 256 KiB, and the link is closed at 512 KiB |
| QUIC's record of 32,768 packets for each peer, whose count began again when the peer changed its address | the count stays with the connection, which is closed if over 512 are unacknowledged after 4 s |
| a 64 kB block of everybody's outgoing packets, by each short packet that QUIC holds back | such packets are copied |

The padded block now takes 78 MB, as its control does. The sixty keys take the node to 131 MB, where keys that acknowledge took it to 100.

**Tests.** In `transport/tests`: `a_datagram_that_is_longer_…`, `a_short_piece_does_not_keep_…`, `a_peer_that_keeps_talking_…` and
`packets_that_cannot_leave_…`. In `links/tests.rs`: `long_sets_fill_a_link_sooner_…`.

**Cost.** A peer that stalls for 4 to 8 s in the middle of a block loses its connection, and dials again. Proofs and short chunks are copied once more.

**The total.** Those bounds were for each link, and by arithmetic 333 keys could still hold 175 MB in queues, and as much again in messages that they sent out of order. So could followers in open seats, with the latter.

- All queues together now hold 32 MiB of sets, headers and receipts. Beyond that the link with the most is closed, so a key loses its link only if it has 32 MiB divided by the number of links, or more.
- Messages that come before their turn may take 64 KiB on a link, which is 21 MiB for 333. Further ones are declined and come again, and one whose turn it is always has room.
- An optional message is copied out of its packet.

With 333 keys that acknowledge nothing, a real node grew from 29 to 271 MB. It now grows to 137, and to 136 if they do acknowledge.

Tests, in `links/tests.rs`: `what_waits_on_all_links_…` and `messages_that_come_before_their_turn_…`. Under such an attack, an honest link with over 96 kB waiting may be closed, and is dialled again.
Not counted are the 512 places of a queue, and a link's record of packets in flight, which has 8,192 at most and grows only as this node sends.

**A second reader** ran a link at 22 Mbps both ways through 30% loss, a round trip of 300 ms and an outage of 3 s, and it was not closed
(`a_busy_link_outlasts_…`).
