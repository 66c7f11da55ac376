# M16: while the same bytes kept coming, a missed slot got no certificate

**Found by** a tester, on unchanged nodes.

**How it showed.** On an idle chain a proposer that had been cut off got no certificate until the chain stopped. A node that lacked a block which its holders kept publishing dropped thousands of good pieces.

**Cause.** No gap of a root was filled while any of its slots was in memory, even one that was over. And a node kept one alias of a peer for each of its own, so each
twin that a holder announced pushed out the alias under which it was serving.

**Fix.** Only a twin that is still coming holds up a gap, which is then filled from memory. Several of a peer's aliases may stand for one fetch.

**Test.** `a_missed_slot_gets_its_receipt_while_the_same_bytes_keep_coming` and `a_holder_that_announces_a_twin_is_still_understood_under_its_first_alias`, in `swarm/tests/twins.rs`.

**Cost.** None. A peer still has 1,024 aliases at most.
