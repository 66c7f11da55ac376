# N-bounds4: cheap messages have no limit over all peers

**How it showed.** By reading, and then by timing each message from 333 keys in a scripted swarm. Each link might spend 200 a second, and each dial gave it 400 more: 333 keys had 1,998,000 messages taken in 10 s.
Most cost under 3 µs without QUIC. But a Query or a Watch about a block that the node holds in 1,500 runs cost 53 µs, so by arithmetic those keys could fill the network thread five times over.

**Cause.** The limit was for each connection. And a set was written run by run and then bit by bit, each time that its length was wanted.

**Fix.** Messages are also charged to shares (`links/requests.rs`): 50 a second for each key, which no dial renews, and 5,000 for all. An answer costs one more for each 512 bytes. Followers have the same, apart.
A set with too many runs is written as a bitmap at once, and bitmaps are written and read by words. The bytes are the same. Those keys now get 21,650 a second, and that Query costs 2 µs.

**Tests.** `messages_have_one_bound_for_all_peers_…` in `links/tests.rs`, and `followers_messages_have_one_bound_…` in `swarm/tests/bounds.rs`.

**Cost.** During such a flood an honest peer can count on 50 a second after its first 200, so it catches up more slowly. In a small network that made live blocks late, so it now has more there: see [N-bounds7](bug-N-bounds7-a-flood-holds-up-a-node-that-catches-up.md). Packets with no message are not counted: like junk, they are bounded by the downlink.
