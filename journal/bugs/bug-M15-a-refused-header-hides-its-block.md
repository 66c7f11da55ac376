# M15: a block whose header would not be accepted today could not be fetched

**Found by** a tester, on unchanged nodes.

**How it showed.** After a late set, a damaged set or a lower limit on blocks, a node called a retained block missing that all its peers held.

**Cause.** A stand-in was made only for a list of reasons, which left out a header that the schedule speaks against, and one over the limit.

**Fix.** A root binds its commitment, so any header that is not a known forgery gives a stand-in. That trusts a liar no more than before, since it could always send a stand-in of its own.
The limit does protect a chain from voting for too large a block. So such a block needs headers from over a third of the stake, of which one is honest.

**Test.** `a_client_gets_a_block_under_any_header_and_one_that_was_signed_out_of_turn_has_no_slot`, in `swarm/tests/chains.rs`, and
`a_block_over_the_limit_is_fetched_only_once_an_honest_peer_must_have_it`, in `swarm/tests/backlogs.rs`.

**Cost.** A get by root returns a block that was signed out of turn, though with no header, slot or receipt. A block over the limit is still not found by a follower, or if a third of the stake or less knows it.
