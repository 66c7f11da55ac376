# W26: a stand-in's slot and signer are given as the block's

**Who found it.** Testers.

**How it showed.** A node fetched the block of a round that it had missed. `explain` named the node itself as its proposer, in the slot of the fetch, and the
`custody` event had that slot. A slot that had inherited its verdict was listed as announced.

**The cause.** Stand-ins were reported as if they were signed headers, and an inherited verdict was not noted in its record.

**The fix.** Such a block has no slot and no proposer in `explain`, the status and the event. A record has the verdict
that was reported for it.

**Tests.** In `swarm/tests/debts.rs`: `a_block_under_a_stand_in_has_neither_a_slot_nor_a_proposer` and
`a_slot_that_inherits_a_verdict_is_owed_and_explained_though_nothing_is_saved_for_it`. For the event,
`custody_that_is_taken_while_behind_outlasts_learning_the_height_and_a_restart`.

**What it cost.** The API changes: those fields may be null. The receipt is still signed for the stand-in's slot, which the event gives as `receipt_slot`.
