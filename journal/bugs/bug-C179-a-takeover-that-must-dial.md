# C179: with etcd, a takeover misses its 5 s among ten or more validators

**Found by** the existing test of takeovers, once the [claims](../one-claim-for-a-slot.md) were built.

**How it showed.** With 30% down, a spare or a new host had its first block certified 5.1 to 9.3 s after the crash, on a loaded machine. A spare among ten has missed the 5 s too.

**Cause.** A successor needs the votes of most of its voters. The cap of the crashed host's last block allows it about three handshakes a second.

**Fix.** None yet. Its own publish calls no longer add to that cap. A claim that one peer relays, with signed votes, would need no dials.

**Test.** `test_a_crashed_node_is_replaced_within_five_seconds` is expected to fail among 10 and 20, where another test requires 10 s.

**Cost.** This is the price of S45's fix.
