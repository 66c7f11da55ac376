# C34: a chain with short epochs halted at its 257th set

**Found by** the tests of chains and of stress.

**How it showed.** Every node refused the 257th set, and went on refusing however many slots passed.

**Cause.** The limit counted every set in memory. Expired sets stayed there for the blocks on disk, and nothing expires after a set's last slot. So the table could empty only by the set that it refused.

**Fix.** Only the sets of retained and later slots count, and the limit is 2,048, or fewer where the tables of keys are large. `Membership::prune` bounds the expired ones apart, at 256.

**Tests.** `a_chain_with_a_set_in_every_slot_is_never_refused_the_next` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** A chain with a set in every slot has up to nine times as many in memory. A block whose slot expired over 256 sets ago is still served, but gets no new certificate.
