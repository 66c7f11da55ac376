# L5: a validator set that had been confirmed was gone after a restart

**How it showed.** A set got 204, and the restarted node lacked it, if its own save or an earlier set's had failed once, or an earlier call had been cancelled.

**Causes.** After a failed sync, `keep` read the set back from the page cache and wrote nothing. A set that was in use and not on disk left a gap,
or an empty file at which a start stopped reading.

**Fix.** `keep` syncs a file and drops it from the cache before it believes it. `set_validators` saves every earlier set that is in use and not known
to be synced, so a failed or cancelled call, or a deleted directory, is made good before anything later is confirmed. A damaged set hides nothing if the roster has it
or its slots have expired. Later ones come into use when it is given again, or when the chain goes on without it.

**Tests.** The tests of sets in `crates/node/tests/nodes/unread.rs`, and `crates/lab/tests/storage/failures.rs`.

**Cost.** The first call after a start syncs each kept set once more. A set gets 507 while an earlier one cannot be saved.

**A second reader** found that a node with a damaged set went on signing in that set's slots, by the turns and stakes of the set before, and forgot the gap once the chain gave a later one.
It now signs nothing there, and an empty description keeps the gap across restarts (`a_node_does_not_sign_in_the_slots_of_a_set_that_is_damaged_or_was_skipped`).
That costs its turns until the set is given again or the next one begins. Once a later set has been given, only a restart with the lost one in the roster fills the gap.
