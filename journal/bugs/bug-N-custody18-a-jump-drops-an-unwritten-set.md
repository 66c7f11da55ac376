# N-custody18: a set was confirmed without an earlier one that a false jump had expired

**How it showed.** In a random history, the writes of two sets failed, the slot jumped in error, and a third set was confirmed. After a restart in the right slot the node went by the set before the first, with no sign that one was missing.

**Cause.** Each call writes the earlier sets that the disk lacks, but the jump had taken the first from memory.

**Fix.** While a jump keeps slots, the last 256 sets that have left memory are still written.

**Test.** `a_set_is_confirmed_with_all_before_it_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** The memory of those sets, for a retention's time after a jump.
