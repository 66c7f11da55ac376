# W30: a node that lacked its set signed items out of turn

**Found by** a tester.

**How it showed.** A node said that its set was damaged, and refused `publish`. But it took items for another validator's slot, signed a blob, and sent it.

**Cause.** `may_send_ahead` had none of the checks that a header must pass.

**Fix.** Headers and blobs pass one gate, `Swarm::may_sign`. Items are still taken, and wait until it opens. For a slot whose set the node knows that it lacks, `ahead` is refused.

**Tests,** in `swarm/tests/signing.rs`: `items_wait_until_their_slot_may_be_signed_and_hold_back_no_link_meanwhile`.

**Cost.** Items that are given just after a start leave once peers have answered.
