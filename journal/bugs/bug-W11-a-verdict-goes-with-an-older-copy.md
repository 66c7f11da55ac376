# W11: a verdict goes back to missing when an older copy expires

**Who found it.** An outside tester, at a validator that had left. It reproduced on `1192605`. Testers then showed it at a member and at a follower.

**How it showed.** A node said available for a later slot of bytes that it already had, and saved nothing. When the first copy expired, it said missing.

**The cause.** The verdict and the lease both lived in the first slot's record.

**The fix.** `catalog/roots.rs` keeps the verdict by root, with a *debt*: the latest slot for which the root was called available, by an event or to a get. The
newest whole copy is not deleted until that is over. A root that was deleted is remembered, and is never called missing.

**Tests.** In `swarm/tests/debts.rs`: `a_slot_that_inherits_a_verdict_is_owed_and_explained_though_nothing_is_saved_for_it`,
`an_older_copy_that_answers_for_a_later_slot_stays_for_that`, and for the disk `older_copies_go_when_a_later_one_is_whole`.

**What it cost.** A copy, and so its segment, stays for as long as it answers for later slots. Reading or listing a block under its own slot does not, or a reader could keep the whole disk.
