# N-core5: a wiped proposer refused its own block for good, and a moment later took it

**Found by** a tester.

**How it showed.** Just after a start with an empty disk, publishing a retained block of its own again gave 409 `wrong_time`. Once peers had answered it gave 200.

**Cause.** `may_publish` judged the slot's time by what the node knew that it had signed, before it asked whether the node had caught up.

**Fix.** For a past slot within the retention, a node that has not caught up says `catching_up`, and `publish` waits for that as usual.

**Test.** `a_wiped_node_does_not_refuse_its_own_retained_block_before_its_peers_have_shown_it`, in `swarm/tests/signing.rs`.

**Cost.** None.
