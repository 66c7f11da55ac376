# W118: a restarted node has no set for a retained certificate

**Found by** the test of the record.

**How it showed.** On a fast chain, a restarted node said `no_validator_set` of a certificate that it had just gathered. The fix of W77 had caused that.

**Cause.** Peers named only the sets of the last 100 slots, though blocks are owed for ten minutes.

**Fix.** Peers name every past set whose blocks they still owe. A node verifies by its own sets as far back as they match those of over a third of the stake.

**Tests.** `a_restarted_node_verifies_by_a_set_that_the_chain_has_outrun`.

**Cost.** A node notes up to 256 slots for each peer.
