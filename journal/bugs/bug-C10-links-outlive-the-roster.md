# C10: a link keeps the rights that it had at its handshake

**How it showed.** A validator that had been removed for 301 slots, with 100 retained, still got new blocks. A joiner behind NAT that connected before its set was announced was
seated as a follower, saw links that worked, never dialled again, and got no block.

**The cause.** The roster was consulted only as a connection began.

**The fix.** Whenever epochs expire, the swarm closes the links of peers that no retained epoch has. Whenever the transport is given new epochs, it closes the connections of followers whose keys are
in one. Both dial again, and are let in as what they now are.

**Tests.** `a_removed_validator_loses_its_link_when_its_last_epoch_expires` in `swarm/tests/bounds.rs`, and
`a_follower_whose_key_joins_the_roster_is_made_to_dial_again_and_is_then_a_validator` in the transport's tests.

**Cost.** One handshake for each such link. A clock that leaps past an epoch's end closes the links to those who are in no later one, until it is put right.

**A second reader** ran both cases again once leases had come, which keep epochs for longer, and the fix held.
