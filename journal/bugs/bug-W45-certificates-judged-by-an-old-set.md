# W45: a node that had not caught up judged certificates by an old set

**Found by** the tests of signing and of several proposers.

**How it showed.** An emptied node had heard no peer. It called a true certificate forged, and said that a quarter of the stake was two thirds.

**Cause.** A validator set was trusted until peers had contradicted it.

**Fix.** `Membership::known_set` gives a slot's set only if its last slot covers the slot, or peers have named it. What they have named for past slots outlasts a partition. Verification uses nothing else. Making a certificate needs less, since each signer names its own set.

**Tests.** `an_emptied_node_judges_no_certificate_until_peers_have_named_its_set` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** Unless sets name their last slots, a node verifies nothing after a start until it has caught up, and nothing new while it is cut off or stands by.
