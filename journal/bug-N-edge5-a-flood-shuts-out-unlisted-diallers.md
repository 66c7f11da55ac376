# N-edge5: a flood from many hosts shuts out diallers whose address is not in the roster

**Open.** With 2,000 first packets a second from as many addresses, a validator behind a NAT got no answer to its dial. Followers are in the same place.

**Cause.** Until a handshake is over, such a dialler looks like any stranger, and all strangers share 50 handshakes and 200 replies a second (`transport/gate.rs`).
Without those limits a flood would take the network thread or the uplink instead.

**What might mend it.** Neither has been tried. A host from which a roster key has once connected could get budgets of its own, which would not help a first dial, or one after
a restart. Those need a proof of the key in the first packet that is cheap to check, and that changes the wire.

**Test.** `known_issue_n_edge5_…` in `transport/tests/hostile/unkeyed.rs`, which is expected to fail.
