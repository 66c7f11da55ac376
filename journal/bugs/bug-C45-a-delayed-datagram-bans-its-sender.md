# C45: a delayed sealed datagram got its honest sender banned

**Found by** the test of lying peers.

**How it showed.** A path held back some sealed datagrams, lost the later ones, and delivered the first after 66,000 blocks. Their alias meant another block by then.

**Cause.** The replay window moves only with accepted datagrams, and they had no age.

**Fix.** The nonce has the sender's seconds since the handshake, and the header their low byte. A receiver drops what is over 8 s old. Its estimate of the sender's clock follows drift by a second in 1,000, so a path that delays every sealed datagram gains at most that much.

**Tests.** `a_sealed_datagram_is_taken_a_few_seconds_late_and_never_much_later` in `crates/node/src/transport/tests/bypass.rs`, and `the_estimate_follows_a_clock_that_drifts_for_a_week`.

**Cost.** Wire version 4, with no more bytes. If two clocks drift 8 s apart while no sealed datagram passes, that connection sends its bursts through QUIC.
