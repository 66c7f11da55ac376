# W12: bytes that were published again are called expired

**Who found it.** An outside tester. It reproduced on `1192605`.

**How it showed.** A node that was cut off, or had missed a name, called a block expired seconds after its certificate. It had had the same bytes over a
retention earlier.

**The cause.** The list of deleted roots was taken for proof of age, even while the block was being fetched.

**The fix.** One function, in `swarm/absence.rs`, now decides what is said of a block that has not come, and "ask again" is what is left. Without a slot,
*expired* needs every link to have been asked for the root, two thirds of the stake to have been heard since, and none to know it. It is never said of a root
that is being fetched or offered, or has a later slot.

**Tests.** In `swarm/tests/debts.rs`: `a_root_that_was_deleted_is_expired_only_once_peers_have_not_known_it` and
`a_root_that_was_deleted_and_is_published_again_is_neither_expired_nor_missing`.

**What it cost.** Such a get says `catching_up` until its peers have answered, for which they are asked at once, and for as long as over a third of the stake is out of reach.
